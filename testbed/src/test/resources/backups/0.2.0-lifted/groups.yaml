{
  "owner" : "catalog",
  "groups" : {
    "catalog" : {
      "fields" : {
        "title" : "text"
      }
    },
    "moderation" : {
      "fields" : {
        "state" : "keyword"
      },
      "hide_when" : {
        "state" : [ "taken_down" ]
      }
    }
  }
}