# Quillmarket, an imaginary video platform: each item is stitched from 12 sources.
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
    fields: {tokens: keyword}
  quality:
    fields: {score: double}
  moderation:
    fields: {state: keyword}
    hide_when: {state: [taken_down]}
  embedding:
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
