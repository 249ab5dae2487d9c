# Quillmarket on real sources. Names in capitals are replaced when the servers have started.
owner: catalog
groups:
  catalog:
    fields:
      title: {type: text, weight: 3}
      description: {type: text, phrases: false}
      creator_id: keyword
      category: keyword
      duration: long
      published_at: timestamp
  engagement:
    fields: {views: long, likes: long}
  tokens:
    derive: {from: [catalog.title], builtin: tokens}
    fields: {tokens: keyword}
  quality:                      # loaded in bulk
    fields: {score: double}
  moderation:
    fields: {state: keyword}
    hide_when: {state: [taken_down]}
    lookup:
      url: "SERVICES/moderation/replica"
      primary_url: "SERVICES/moderation/primary"
      primary_per_second: 200
      batch_size: 500
  embedding:
    derive: {from: [catalog.title], url: "SERVICES/embeddings"}
    fields:
      vector: {type: vector, dimensions: 128}
  creator:
    fields: {name: text, followers: long}
  tags:
    fields: {tags: keyword}
  transcript:
    fields:
      keywords: {type: text, phrases: false}
  rights:
    fields: {regions: keyword}
  thumbnail:
    fields:
      url: {type: keyword, index: false}
  monetization:
    fields: {enabled: boolean, price: double}
sources:
  catalog-db:
    type: postgres
    url: "DATABASE"
    tables:
      - {table: catalog, group: catalog}
      - {table: creator, group: creator}
      - {table: rights, group: rights}
      - {table: monetization, group: monetization}
  moderation-events:
    {type: kafka, brokers: "BROKER", topic: moderation, group: moderation, format: announcements}
  engagement-events: {type: kafka, brokers: "BROKER", topic: engagement, group: engagement}
  tag-events: {type: kafka, brokers: "BROKER", topic: tags, group: tags}
  thumbnail-events: {type: kafka, brokers: "BROKER", topic: thumbnail, group: thumbnail}
  transcript-log:
    type: kafka
    brokers: "BROKER"
    topic: transcript
    group: transcript
    format: debezium
    # The benchmark writes these events itself, so there is no database to ask.
    unchecked: true
    paths: {version: after.version}
