{
  "owner" : "catalog",
  "groups" : {
    "catalog" : {
      "fields" : {
        "title" : "text",
        "creator_id" : "keyword"
      }
    },
    "moderation" : {
      "fields" : {
        "state" : "keyword"
      },
      "hide_when" : {
        "state" : [ "taken_down" ]
      }
    },
    "engagement" : {
      "versions" : "staging",
      "fields" : {
        "views" : "long"
      }
    },
    "creator" : {
      "link" : "catalog.creator_id",
      "fields" : {
        "name" : "text"
      }
    }
  }
}