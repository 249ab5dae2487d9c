# transform-of-other-table-closes-searches

Status: fixed
Rank: 1

A transform that a predicate kept to another table closed all searches.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, with real Debezium and a real database.

## The cause

A transform was judged by its type alone.

## The fix

`ConnectorSettings.routeOf` follows a table's events through the transforms, with their routers and their predicates on the topic's name. Only those that the events pass are judged.
A predicate of another kind cannot be judged, so its transform is merely not listed, and closes nothing.

## The test

The same test of `DebeziumListTest`, and `CaptureCheckTest.onlyWhatConcernsTheSourcesOwnTableCounts`.

## The cost

An operator who had vouched for such a false finding together with a true one is asked once more.
