# The journal

Each entry records one design decision: the problem, the options with their figures, the wrong
guesses, and the choice. Its figures date from the time of the decision, and a commit that it names
holds the side that lost or the step described. [Performance](../docs/performance.md) has today's figures.

| Entry | The question, and the answer |
|---|---|
| **The target** | |
| [The main job](main-job-and-target.md) | What is timed? The worst source's freshness during a bulk load, and changes a second for each core. |
| [Tuning the peer](tuning-the-peer.md) | How is OpenSearch set up for a fair comparison? Every doubt goes in its favour. |
| [The baseline](baseline.md) | How fast was the first working version? Right, and too slow for the 5 s. |
| [Stalls](stalls.md) | Why is the rate within 1 s so far below the rate flat out? Seven causes, found by timing each stage. |
| **Writes** | |
| [Write rules](write-rules-and-bulk-precedence.md) | Who wins between a file and a stream? Versions and fences decide, inside the state machine. |
| [Staging's rows](staging-row-store.md) | How does a write avoid RocksDB and the collector? Each row lives once in pages of bytes, beside a log of notices. |
| [Staging's packages](staging-packages.md) | Where can fifty files be cut apart? Around the state machine, so that what changes rows stays private. |
| [Bulk pacing](bulk-pacing.md) | How many bulk rows may enter beside live edits? A window that adapts to their delay. |
| [Linked groups](linked-groups.md) | How does one ban reach 150,000 items? One home row, and paced rounds. |
| [The gateway](the-gateway.md) | How is JSON read strictly and cheaply, within a bounded heap? Streamed, with no tree. |
| **Replication and the cluster** | |
| [The Raft library](raft-library.md) | Ratis, SOFAJRaft or MicroRaft? MicroRaft, which a simulator can drive. |
| [The shared log](shared-log.md) | One log for each group, or for the node? One for the node, with numbered frames. |
| [Empty and old disks](disk-check.md) | How is a restored disk kept from voting? Peers witness a rising count. |
| [Placement and healing](placement-and-healing.md) | Who decides where replicas run? One planner, run again and again. |
| [Splitting shards](splitting-shards.md) | How do three shards become a hundred while serving? A new shard imports its half as a bulk job, and one delta switches the map with the cut. |
| [The fleet](fleet.md) | What grows with the number of nodes? Not a node's idle traffic, but the layout and the cut. And what broke on 96 machines? |
| **Reads** | |
| [Monotonic reads](monotonic-reads.md) | How do reads never go back, with no token? Every query is answered at exactly the cut. |
| [The cut](the-cut.md) | In the control log, or in leaderless registers? Both were built, and the registers won. |
| [Replicas and hedging](choosing-replicas-and-hedging.md) | Is a silent node frozen or busy? A probe tells them apart. |
| [An overload that fed itself](query-overload.md) | Why did searches fail after a load? Slow ones started over for ever. That is fixed; the cold half minute is not. |
| [Matching and pruning](matching-and-boost-pruning.md) | How is a boosted query ranked without scoring every match, and alike on every replica? |
| **The index** | |
| [Its layout](index-layout.md) | One Lucene document an item, or columns and a log? Both were built, and the columns won. |
| [Fresh text](fresh-text.md) | A refresh for each generation, or an overlay in memory? The overlay, at a tenth of the CPU. |
| [Text by term ids](text-by-term-ids.md) | How does a change of text cost half? One lookup a word, and no rewriting of what is about to be replaced. |
| [The record log](record-log.md) | What must a change read, and how tight are the files kept? Nothing for a number; tighter the quieter it is. |
| [Search copies](search-copies.md) | Does each copy index, or copy segments? Each indexes; copying saved too little. |
| [Vectors](vector-index.md) | HNSW, or a log of quantized vectors? The log, for its cheap writes. |
| [Vector clusters](vector-clusters.md) | Scan every vector, or sort them into clusters? Clusters in a mapped file, skipped by a rule that the data sets. |
| [Facets and slow requests](facets-and-slow-requests.md) | Who pays for a doc's list of keywords? The first query that needs it. And what does an idle node spend? |
| [A second index](second-index.md) | How does a field change its type while serving? A second replica of each shard, under the same cut. |
| **Sources** | |
| [PostgreSQL](postgres-snapshot-and-stream.md) | How does a snapshot run beside the change log? With versions from commit positions. |
| [Kafka and dead letters](kafka-and-dead-letters.md) | What happens to an unreadable event? It is kept, and the value that it replaces is withheld. |
| [What the connectors assume](connector-assumptions.md) | Do PostgreSQL, Kafka and the Parquet reader behave as the code expects? Seven mismatches, and what was sound. |
| [Lookups](fenced-lookups.md) | How is a lagging replica survived? By the version in its reply, and a budget for the primary. |
| [Importing files](importing-files.md) | Where is a file read, and what of ambiguous values? By the command, which never guesses. |
| **Running and testing** | |
| [The runtime](runtime.md) | How many threads does a message cross? Logic and sockets share one. |
| [The JVM on two cores](jvm-on-two-cores.md) | Which compiler and collector flags pay? Less inlining, G1, and huge pages. |
| [Monitoring](monitoring.md) | Who reports freshness? Each shard's leader, when it is scraped. |
| [The simulator](simulator.md) | How is the real code run under seeded faults, and which bugs did that find? |
| [Analyzers](analyzers.md) | How do fields of different languages share one query? The same words everywhere, and a marked stem beside each. |
| [The audit](audit.md) | How is search compared with staging while writes go on? Page by page, with a view at or past each. |
| [Backup](backup.md) | A copy of the files, or lines of changes? Lines, which load into any number of shards, from one snapshot a shard. |
| [Running short](running-short.md) | Who refuses new items when heap or disk runs out? The shard's leader, before the log, and imports first. |
| [Trying the package](trying-the-package.md) | Do the unit, the alerts, the tutorial and an upgrade work when they are run? What was run, and what was not. |
| [Outside assumptions](outside-assumptions.md) | Do the libraries, the new code and the defaults do what was assumed? Ten times they did not. |
| [The promise check](promise-check.md) | How are the promises judged from outside? From what clients sent and got back while nodes failed. |
