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
    "tokens" : {
      "derive" : {
        "from" : [ "catalog.title" ],
        "builtin" : "tokens"
      },
      "fields" : {
        "tokens" : "keyword"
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