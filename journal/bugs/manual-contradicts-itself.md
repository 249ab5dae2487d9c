# manual-contradicts-itself

Status: fixed
Rank: 3

The manual gave two answers to each of 23 questions.

## Who found it, and how it showed

A model that listed the promises.

## The cause

Pages were changed one at a time, and a limit that one of them admitted never reached the others.

## The fix

Where the product could keep the stronger answer, it now does.

| Question | The one answer |
|---|---|
| When a gap closes searches, which groups can hide, when a first read ends | The stronger one. See the rules on hiding and on doubts |
| A lost builder, a flood of searches, lifting a ban, reads that went back by outside clocks, a new weight at one cut | The stronger one. Each has its own bug |
| Marks "under every fault" | They need one working clock, since a machine whose clocks both stop cannot know of it. A change counts from its commit to the database or topic that Freshet reads |
| A new item's values | None of the old one's. A row that its source still holds for the id is the new item's, or the index would differ from the join |
| What reuses an id | A stated creation or a newer life |
| Which write wins | The higher version. A connector makes the versions of events that have none |
| `now` in a score | It is part of the request |
| Paging under `rerank` | An item that others push into or out of `top` has another score. No cursor of bounded size can know whether it was shown |
| A vector's score | The cosine, unless the request asks for more |
| Transactions | Whole for an item, unless one is too large for the node's disk |
| Takedowns without room | They pass with up to eight new values, since each takes memory that the node lacks |
| What a tombstone keeps | The hiding group's value, until erasure cuts it to the fields that hide |
| Time to ready, and leadership's return | The figures named different cases, and now say which |
| A full heap, and the state of a source with a gap | As `monitoring.md` and `sources.md` say |
| The OpenAPI file | It allows the lists that the API takes |

## The test

`OpenApiTest` and the test of links. No test reads prose.

## The cost

None.
