# Trying the package as an operator

The systemd unit, the alert rules and the dashboard had been written and never run. This is what was run, from the tarball alone, and what it showed.

| What | How | Found |
|---|---|---|
| The tutorial | Every block as written, in a network namespace with PostgreSQL and Kafka on their usual ports | It ended before a restore, so that step was added |
| The unit | `systemd-analyze verify`. Then its `ExecStart` for three nodes with TLS, as an unprivileged user, with a read-only root, a private `/tmp` and no new privileges | Nothing. SIGTERM gave the exit code 143 that the unit expects. It has not run under systemd itself, so restarts and `StateDirectory` are untried |
| The alerts | Prometheus with the files of `deploy/` unchanged, while disks were filled, a broker was absent and nodes were stopped. `promtool test rules` for the slow ones | Seven rules fired live and six under `promtool`, each when it should. The rule for missed events was only parsed |
| The dashboard | Each panel's query against that Prometheus. Grafana was not to be had | It added up all clusters of one Prometheus, although the alerts keep them apart. It now has a variable for the job. The count of nodes with a leaderless shard was empty instead of 0 |
| Files | 123 variants of a CSV and a JSON Lines file, and Parquet with each timestamp unit, decimals and lists | None was misread. 19 were refused, each with its cause |
| The command line | Mistyped names, and each command's help | `stauts` was answered with three other commands, because picocli compares pairs of letters. An import into a cluster without room sat silent |
| An upgrade | Three nodes of 0.1.0, replaced in turn under writes and searches, each sent once through a node that stayed up, with a PostgreSQL and a Kafka source at work | At 292ce77, none of 3,402 requests failed, and the slowest took 0.8 s. Every add counted once, and every row, event and dead letter arrived |
