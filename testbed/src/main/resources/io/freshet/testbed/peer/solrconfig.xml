<?xml version="1.0" encoding="UTF-8"?>
<config>
  <luceneMatchVersion>10.3</luceneMatchVersion>
  <schemaFactory class="ClassicIndexSchemaFactory"/>

  <!-- As durable as Freshet. Updates are searchable after half a second, which spares its caches. -->
  <updateHandler class="solr.DirectUpdateHandler2">
    <updateLog>
      <str name="syncLevel">FSYNC</str>
    </updateLog>
    <autoCommit>
      <maxTime>15000</maxTime>
      <openSearcher>false</openSearcher>
    </autoCommit>
    <autoSoftCommit>
      <maxTime>500</maxTime>
    </autoSoftCommit>
  </updateHandler>

  <!-- Neither side caches results. Both keep filters. -->
  <query>
    <filterCache size="512" initialSize="64" autowarmCount="64"/>
  </query>

  <requestDispatcher>
    <httpCaching never304="true"/>
  </requestDispatcher>

  <!-- All words must match. The fields' scores add up, and minExactCount lets Lucene prune. -->
  <requestHandler name="/select" class="solr.SearchHandler">
    <lst name="defaults">
      <str name="defType">dismax</str>
      <str name="qf">name^3 summary</str>
      <str name="tie">1</str>
      <str name="mm">100%</str>
      <int name="minExactCount">10</int>
      <int name="rows">10</int>
      <str name="fl">id,score</str>
      <str name="omitHeader">true</str>
      <str name="echoParams">none</str>
      <str name="indent">false</str>
    </lst>
    <arr name="components">
      <str>query</str>
    </arr>
  </requestHandler>
</config>
