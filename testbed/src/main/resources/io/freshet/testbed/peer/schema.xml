<?xml version="1.0" encoding="UTF-8"?>
<!-- Nothing is stored. Ids come from doc values, and downloads is updated in place. -->
<schema name="items" version="1.7">
  <uniqueKey>id</uniqueKey>
  <field name="id" type="keyword" indexed="true" stored="false" docValues="true" required="true"/>
  <field name="name" type="text" indexed="true" stored="false"/>
  <field name="summary" type="text" indexed="true" stored="false"/>
  <field name="year" type="number" indexed="true" stored="false" docValues="true"/>
  <field name="downloads" type="number" indexed="false" stored="false" docValues="true" default="0"/>
  <field name="_version_" type="number" indexed="false" stored="false" docValues="true"/>

  <fieldType name="keyword" class="solr.StrField"/>
  <fieldType name="number" class="solr.LongPointField"/>
  <fieldType name="text" class="solr.TextField">
    <analyzer>
      <tokenizer name="standard"/>
      <filter name="lowercase"/>
    </analyzer>
  </fieldType>
</schema>
