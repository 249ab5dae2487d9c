# Following the manual as a newcomer

A model that was new to the project followed the manual from `bin/package` to a cluster with TLS, and then rewrote the pages on sources and writes.

## What was run

The nodes were three processes on one machine, from the unpacked package, each with its own ports.

- It made credentials, formed the cluster, applied a configuration, made a key, wrote, searched, and restarted a node.
- It took a full and an incremental backup, and restored them with their keys into a new cluster.
- It ran a cluster of 0.4.0 with two items, stopped it, started this release on its folders, and found them.
- It sent the example lines of `writes.md`, `deletes.md` and `linked-groups.md` as plain writes, and compared the answers with the text.

The steps with `scp`, `useradd` and systemd were read but not run. The tutorial and the rolling upgrade were left to `TutorialTest` and `RollingUpgradeTest`.

## Where it stumbled

| Where | What happened | The mend |
|---|---|---|
| `bin/package` | **It failed, so nothing could be deployed.** It takes the product's jars from the testbed's folder, and Maven had chosen two versions of one library for them. No test ran it without `--with-testbed`. | The library has one version, and `ShippedLibrariesTest` compares the two lists. |
| `deploy.md` | It applied a `freshet.yaml` that it had never shown, and ended before any search. | It gives a file, and ends with an import, a search over TLS and a backup. |
| `writes.md` | Its `curl "$FRESHET_URL/…"` failed, because the tutorial and `deploy.md` set that variable to three URLs. | The examples name one URL. |
| `upgrade.md` | Its loop on `status --check` never ended, because one item was owed. Only `deploy.md` warned of that. | It warns too. |
| `upgrade.md` | A second upgrade would move the release into the first one's `/opt/freshet.old`, and going back did not mention that folder. | Both steps are spelled out. |
| The tutorial | `cluster start` is silent while the nodes warm up. | The page says how long it takes. |

One `freshet backup` ended with "HTTP connect timed out", at a load average of 300. The client allows 3 s to connect, and that was left as it is.

## The rewrite

Most of the hard sentences were true rules whose reason had been cut. So each page now starts with a task and an example, and a rule follows the case that needs it.
Two pages held several topics each. `writes.md` became `writes.md`, `deletes.md` and `linked-groups.md`, and `debezium.md` was taken out of `kafka.md`.
Four scattered rules about Debezium proved to be one piece of advice, to set `REPLICA IDENTITY FULL`.

`guarantees.md` said that an `add` without a writer counts twice, though it is refused. It also told of two single runs, which [their bug's file](bugs/late-with-a-node-down.md) and [the promise check](promise-check.md) have.

The rules themselves were not simplified. Those for using an id again without a `life` are still the hardest to read, and the page advises a `life` instead.
