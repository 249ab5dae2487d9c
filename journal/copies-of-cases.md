# Cases that needed a copy

A fix can leave a tester's script without a verdict. These were run as copies.

| Case | The copy's change |
|---|---|
| `woken-node-lifts-later-takedowns` | The command now passes a frozen node by, so the copy sends the bare request to that node and stays connected. A model that wrote no fix judged it as strict, and saw it show the bug on 0.5.0 |
| `rollback-of-field-loses-debezium-takedown`, `reread-after-rollback-is-unmarked`, `rollback-from-postgres-drops-kafka-events` | The rollback has the yes that its refusal names |
