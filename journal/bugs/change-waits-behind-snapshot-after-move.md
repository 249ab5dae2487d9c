# change-waits-behind-snapshot-after-move

Status: fixed
Rank: 2

After a MySQL database moved, a change could wait behind the new snapshot for as long as its partition was quiet, and its item was withheld meanwhile.

## Who found it, and how it showed

`DebeziumRandomTest.indexFollowsMySql`, in one of three runs on the same product code, on busy cores. One living item was still missing after 90 s, and its source said that changes wait.

## The cause

That run's events were not kept, and five more runs did not show it. Reading found two ways to that state, and a test forces each.

- A delete whose old row is the snapshot's ends the doubt, and then waits in `MovedRows` for its insert. `BehindSnapshot` took all that had passed for staged. So an insert of a later poll still found the snapshot's row, and waited for content that had come and gone.
- If a snapshot's row holds an edit that the stream lost, its content never comes. Only a later change ended that wait, and a quiet database has none.

## The fix

`BehindSnapshot` remembers the rows that the stream has reached, for as long as a later step keeps their changes back.

With `connect`, a wait also ends once Debezium has run for 30 s and written none of its topics (`SentByConnect`). `sources resume` ends any wait, as the source's state says.
Silence is evidence and no proof: a Debezium that Connect calls running may have lost its database between two changes of a row. No event or offset tells that from a quiet database.
So silence ends no wait whose snapshot's row is a takedown, nor one whose first change shows by its old row that more must come. Without `connect` it ends none, since a crash looks the same.

## The test

`DebeziumSnapshotsTest.insertFollowsTheDeleteThatHasReachedTheSnapshotsRow`, `silenceOfARunningDebeziumEndsTheWaitOfAllButAPardon` and `withoutConnectAYesEndsOnlyTheWaitThatItIsGivenIn`.
`ModelDatabaseTest` no longer writes a change before its last comparison.

## The cost

While changes wait, the source asks the control group, Connect and the brokers every few seconds. Silence shows only if it may describe all of the connector's topics.
If a running Debezium stalls for 30 s between two updates that are both older than a snapshot's row, and they show no old rows, the first is served until the second comes.
