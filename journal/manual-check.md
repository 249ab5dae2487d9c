# Following the manual as a newcomer

## The problem

The manual was written by the models that wrote the code. Tests run the tutorial and the README's requests, but they cannot notice a step that is left out
or a sentence that only its author can follow. So a model that had not seen Freshet followed the manual of 54fc9b70 before it read any of the product's source. No person took part.

## What it followed

Everything ran on one machine with five shared cores, on other ports than the manual's. All but the demo ran from the unpacked package.

| Step | Result |
|---|---|
| The demo, and the README's three requests | As written |
| The tutorial, with PostgreSQL 15 and Kafka 4.3.1, including its results page, kill and restore | Every search had the items that it names. `cluster start` took 43 s |
| `deploy.md` as three processes with TLS and keys | Healthy after 31 s |
| An import of 20,001 rows with one bad row; an import without a version | The bad line was named, with exit code 1; refused, with exit code 2 |
| A full and an incremental backup to a folder; a restore into nodes without a configuration, and again with `--keys` | All items came back. The search key worked only after `--keys` |
| A rolling restart, `upgrade status`, `upgrade finish` and `audit` | Healthy 17 or 18 s after each start, and all replicas were equal |
| An empty topic of Debezium's takedowns, without `connect`, added to a cluster with items | Replies named the source until `sources resume`. After a restore of an earlier backup they named it again, until a snapshot's last row came |
| Two empty topics of children that can hide | Searches were closed. `resume` ended one gap, and `accept-gap` the other |

The model's first start of Kafka failed through its own quoting. The tutorial's cluster named the source in replies meanwhile, and caught up once the broker ran.
It wrote Debezium's one event itself. It did not try systemd, several machines, a change of release, `connect`, S3 or Kubernetes, and did not open the console in a browser.

## Where it stumbled

| Page | What was wrong | Mend |
|---|---|---|
| Tutorial | It had no command for the database or the topic, and no word on other ports or on PostgreSQL's warning. It never said what a group is. Its scores were out of date | Added. The two Kafka tools were run by their main classes |
| Deploying | It could not be tried without three machines | A section for one machine, which was run as written |
| Deploying | It did not say that a new container counts as a reboot | Added |
| Deploying, Upgrading | The loop on `status --check` never ends while a first read is unproven. Only dead letters and owed values were named as causes | Both say so |
| Monitoring, Backup, Modelling | They did not know of the unproven first read, or of `resume` for it | Added |
| `sources resume --help` | It spoke only of paused sources, but this one is `running` | Reworded |
| What search cannot do | It denied conditions on one element of a list, which `some` gives | Corrected |
| Audit | It denied finding a takedown that kept its version, against the page on lookups | Corrected |
| HTTP API | It lacked the line for children, and the routes of a complete import | Added |
| Fault tests | It gave the counts of an earlier pass as this release's | It lists the misses, and leaves the counts to the journal |

About thirty dense passages were rewritten as well. All 1,729 relative links and anchors in the manual and the journal led somewhere.

## Left as it is

- No shipped alert fires for a source that is `running` and named in replies for good. `freshet_sources_stale` shows it.
- `status` lists an unproven first read twice. `accept-gap` answers "Accepted" for it, though replies go on naming the source.
- The command prints "1 rows", and counts a backup in "changes".
- The pages on the architecture, the index and the simulator are still dense.
