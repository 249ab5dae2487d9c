# A newcomer's trial of the manual and the console

## The problem

The manual was sorted and rewritten for 0.7.0 by models that knew the code. To see whether it can be followed, a model that had read none of the product's source or tests, and of the journal only the entries on the console,
played an engineer whose team uses Elasticsearch. It used only the README, `docs/`, and what those link to: the changelog and the Searchkit example. Each task ran once, on a crowded machine.

## The three tasks

The schema was its own: 2,000 books with a serial `book_id`, their publishers as parents, and their editions as children, with an enum, a `char(2)` and a `numeric`.

| Task | Result |
|---|---|
| Connect PostgreSQL 15 | `freshet init` drafted a right file, and `sources check` gave the two missing statements. Suspending a publisher hid its 167 books. |
| A results page in Chromium | The Searchkit example worked once its fields were renamed. It had facets on the item, the parent and the children. With two words and two ticks it counted 156 books, and so did SQL. |
| Upgrade three nodes of `cluster start` from 0.6.0 | It worked, with one node taken back and forward again. Of 186 edits in the database meanwhile, the slowest was found after 1.8 s, and some node answered every search. |

The steps with systemd, and a package from `bin/package`, were not tried.

## What it stumbled over

| Where | The stumble | The change |
|---|---|---|
| Modelling | `freshet init --postgres URL` showed no URL. Nothing said that the role must exist first, or where the password goes. The draft's source was called `shop`, but the command calls it `database`, which also changes the publication's name. | The whole command, and its real draft |
| PostgreSQL | "Group" and `owner` were used undefined. The id's column seemed to be fixed as `id`. "Served at once, though its group can be pending" read as a contradiction. | Rewritten |
| A facet on a publisher's name | `init` makes names `text`. The refusal listed five types and no remedy. One page said to give the value two fields, and none said how. | The message has the remedy, and Modelling has the line for `columns` |
| A facet on children | With `some` over a format and a price, `ignore_own_filter` seemed to do nothing, and other formats were counted too. Both are as designed. | A sentence each in Search and Modelling |
| The Searchkit example | The only page for a browser came last. Its variables were named only in its source. It failed with "Failed to parse URL" on the list that Deploying puts into `FRESHET_URL`. | It takes the first URL, and the page has the commands and variables |
| Upgrading | The package was built in the last step of preparing, but the changelog needs its command in the first. It did not say which release's command to use. The waiting loop printed the whole status each second. The steps for one machine had no link, no way back, and no word on passwords. "A new default would make searches fail" meant nothing. | Reordered and rewritten |
| `freshet --help` | `train` was described as "Example: freshet train". "A debt", "a fence" and "Quillmarket" were unexplained. | Reworded |

## The other pages

These were read in the same way, and then checked against the source. The first examples ran against a real Kafka broker, Kafka Connect with Debezium, three nodes with TLS and keys, and OpenSearch's JavaScript client.

| Page | The stumble | The change |
|---|---|---|
| Kafka | The example is a whole file. Applying such a file to a running cluster removes every group and source that it leaves out, and neither this page nor the one on changes said so. | Both say it |
| Debezium | The new source showed as `paused`, with a gap, where the page promised `running`. That ended by itself. An item that had been imported, and had no row in the table, was then no longer served, although the page said of the login "It only reads". | Both are said |
| Query trees, Aggregations | The first examples found nothing in the demo, and the tutorial's cluster lacks their fields. | They find the demo's videos, and the reply shown is a real one |
| OpenSearch's API | The example named the index `videos`, which gives 404, and failed on the cluster's certificate. | `default`, and a sentence on `ca.pem` |
| Deploying | The reason for asking peers after a reboot came without its purpose. "A foreign address" and "the items' columns" were undefined. | Rewritten |

About 25 further sentences on these pages were reworded, mostly for a pronoun without a clear subject or a term without a definition.

## The console, blind

[An earlier blind trial](console-history.md#trials) found all three causes, but the page said "Healthy" during its flood, and the mend had not been tried blind. So the trial was repeated.

Three nodes had two PostgreSQL sources, with 20 searches and 10 changes a second. A script shuffled the three faults with a fourth that it drew at random, which could be no fault. It also drew each victim, and kept its choices in a file.
For each round the model got one complaint, and one screenshot of the overview from Chromium. It wrote down its four answers before it opened the file.
It had written the script and read [Monitoring](../docs/tasks/monitoring.md), so it knew which kinds of fault were possible.

| The complaint | The console said | The answer, which was right each time |
|---|---|---|
| A source is behind | "Healthy", and in the list "Source database was 25.2 s behind" | That source's server had been silent. Its WAL sender had been frozen for 25 s, until 30 s before the screenshot |
| Search is slow | "A flood of searches", 1,174 a second against the usual 20, and the node through which most came | A flood through the third node |
| Search is slow | "A node is slow", its address, and "stood still for 58% of the time" | The second node, which was paused for 250 ms of every 400 |
| Search is slow | "Healthy", and nothing new in the list | No fault |

Two things misled for a moment, and were mended. "Cores taken" was red on every node, because the machine was crowded, and the note under the table did not explain that column.
And in "The nodes' cores were fully used. They took 19 ms", the searches were meant.

## Left as it is

- The console names a node by its address for peers, and not by the URL that clients use. On one machine these differ only in the port.
- A source shows as `paused` while it reads on. Scripts may depend on the state's name.
- The list of choices after an unknown key ends after 20 names, so the reply to `size` or `aggs` shows `limit` and `aggregations`, but not `q`.
- The special cases of Kafka and Debezium remain hard for a newcomer. Each states a rule that holds, and the usual case no longer depends on them.
