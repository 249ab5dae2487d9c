# The journal

Each entry records one design decision: the problem, the options with their figures, the wrong
guesses, and the choice. Its figures date from the time of the decision, and a commit that it names
holds the side that lost or the step described. [Performance](../docs/reference/performance.md) has today's figures.

| Entry | The question, and the answer |
|---|---|
| [Bugs](bugs/README.md) | One file for each bug that testers found: its cause, its fix and its test. |
| [Leads](leads.md) | What is suspected and not yet shown, and what nobody has tried. |
| [Next steps](next-steps.md) | What each area needs next, and its traps. |
| **Speed and features of 0.7.0** | |
| [Runs on real machines](fleet-runs-0.7.0.md) | What did each run ask, and what did it find? |
| [The full size](full-size-0.7.0.md) | Why does a search take 166 ms on 384 machines, and what did each fault do? |
| [Earlier fleets](earlier-fleets.md) | What did fleets of earlier builds and releases measure? |
| [Figures of 0.7.0](figures-0.7.0.md) | How does it compare with 0.6.0, the first version, OpenSearch and Solr, in every run? |
| [The last check](last-check-0.7.0.md) | Which promises, cases, faults and seeds held on the final code? |
| [The last check of upgrades](last-check-upgrades-0.7.0.md) | Do real clusters, folders and backups of earlier releases go to 0.7.0? |
| [A lost zone and a cold fleet](a-lost-zone-and-a-cold-fleet.md) | What did a search wait for when a zone was cut off? For the check of its API key. |
| [Floods and restarts](floods-and-restarts.md) | How do writers and other keys pass a flood, and what does a rolling restart cost? |
| [Idle cores and searches](idle-cores-and-searches.md) | Why does a node that searches flat out leave cores idle? |
| [Wide closed loads](wide-closed-loads.md) | What does a closed load do on many machines, and on slow ones? |
| [The manual's structure](manual-structure.md) | How is the manual sorted, and why did it not get shorter? |
| [A newcomer's trial](newcomer-0.7.0.md) | What did a model that was new to the project stumble over in the manual and the console? |
| [Hubs take turns](hubs-take-turns.md) | How does a fleet's search wait less? In one wide round, on the machines that are on time. |
| [Sharing a fleet](sharing-a-fleet.md) | How does a fleet that is short of time go on? Replicas share by capacity, and nobody adds work when slow. |
| [Plain ranking](plain-ranking.md) | Where does a small search's CPU go? To setting up segments, and to memory. |
| [Late cosines](late-cosines.md) | How does a vector search keep off 128 disks? The fetch gives the exact cosines. |
| [Facets on a fleet](facets-on-a-fleet.md) | What do a count and two facets cost on a large shard? |
| [Points](points.md) | How does a radius search skip most items? |
| [The slowest shard](slowest-shard.md) | Which senders still wait for it? |
| [Parsing off the event loop](parsing-off-the-event-loop.md) | How does a flood of writes leave searches alone? |
| [The first seconds](first-seconds.md) | Why is a fleet slow when its traffic begins, and which settings gained nothing? |
| [Files in rounds](files-in-rounds.md) | How does a closed load open soon after its last item? |
| [The console's history](console-history.md) | Where is an hour kept, at what cost? |
| [The connector interface](connector-interface.md) | What must a new kind of source supply, and what does the driver own? |
| [Freshness on a fleet](freshness-on-a-fleet.md) | How long should a change wait for a fuller round? 20 ms, unless CPU is short. |
| [Searches before upkeep](searches-before-upkeep.md) | How do searches get a core beside the compiler and compaction? |
| [Quick starts](quick-starts.md) | What does a full node do between its start and its first answer? |
| [A loaded item as one thing](loaded-items.md) | How does a load skip the rules without a second copy of them? It repeats their own decision. |
| [Resting copies](resting-copies.md) | How does a load go at the pace of its best two machines? The third search copy rests. |
| [Closed loads](closed-loads.md) | When does building once pay? Only if the builder does no staging. |
| [One backlog](one-backlog.md) | What holds writes back? One ledger, whose limits follow the machine. |
| [Several nodes on a machine](processes.md) | How is a large machine used? |
| [Slow nodes](slow-nodes.md) | Which nodes are slow? Those whose cores others take. |
| [Repairs on a full fleet](repairs-on-a-full-fleet.md) | Where do a lost machine's copies go? |
| [What a lost machine costs](what-a-lost-machine-costs.md) | Can a failover be shorter? Not without deposing leaders that only stall. |
| [Sharing searches](sharing-searches.md) | How do cheap searches pass a flood? By key and by measured cost. |
| [Collections](collections.md) | How does a cluster hold several kinds of item? It runs its services once for each. |
| [Query trees](query-trees.md) | How do one engine and two APIs serve trees, aggregations and points? |
| [Dropping level 3](dropping-level-3.md) | What went with the nodes of 0.5.0, and how do their folders still open? |
| **The rules behind the fixes of 0.7.0** | |
| [The list of known settings](list-of-known-settings.md) | Which of Debezium's settings and tables are accepted? Only those known to give right answers. |
| [The comparison with the database](comparison-with-the-database.md) | How is a change found that never reached its topic? By reading the table, for good. |
| [Evidence in rows](evidence-in-rows.md) | What do Debezium's events show by themselves about vanished columns, second rows and transactions? |
| [Unread events](unread-events.md) | What does a partial or unreadable event do? It hides, and lifts nothing. |
| [Time zones](time-zones.md) | In which zone does an embargo end? In the one that its field names. |
| [Exported cells](exported-cells.md) | What is done with respelled ids, marks for no value, and escapes? The import asks. |
| [Rising cells](rising-cells.md) | How do writes give the same record in every order? What ended items wrote is a set that only rises. |
| [Shuffled histories](shuffled-histories.md) | How is that tested, and what did the test find? |
| [Recovery](recovery.md) | How is a lost control group founded anew, with no read going back? |
| [A failing witness](failing-witness.md) | How do sound nodes return beside a full or hung disk? Its node answers from memory. |
| [An absent witness](absent-witness.md) | How do two nodes return from a reboot without the third? They pair while it is away. |
| [Takedowns behind throttled edits](takedowns-behind-throttled-edits.md) | How does a takedown pass edits that wait for room? The connector reads ahead, and only hides. |
| [Strict checks](strict-checks.md) | Which loosened checks are strict again, and which were changed since? |
| **The rules behind the fixes of 0.6.0** | |
| [What hides an item](what-hides-an-item.md) | Which values and absences hide? One definition, which every rule asks. |
| [One order](one-order.md) | How are lives, versions and units of time compared on every path? |
| [Late requests](late-requests.md) | What does a late copy of each request do? Refusals are remembered, and commands take turns. |
| [Doubts and proofs](doubts-and-proofs.md) | When does a gap or a first read end? Only on proof about its own topics. |
| [Debezium's rows](debezium-rows.md) | What is inferred from events, what is withheld, and what is refused? |
| [Each table's own progress](progress-of-tables.md) | How do PostgreSQL's copies, sweeps and children end equal to the join? |
| [Erasure everywhere](erasure-everywhere.md) | Which stores does erasure reach, and what must background work reserve? |
| [Lookups in order](lookups-in-order.md) | How do hot items stay searchable, and bulk work stay behind live work? |
| [Two copies](two-copies.md) | How does one lost node fail no search? |
| [The hard window](hard-window.md) | How much may a shard acknowledge? What its index has just served. |
| [The heap's shares](heap-shares.md) | Do they add up to less than the heap? |
| [Outages](outages-by-one-request-or-fault.md) | What keeps one request or one fault from stopping a node? |
| [Copies of cases](copies-of-cases.md) | Which testers' scripts had to change after a fix, and how? |
| [Room in the test run](room-in-ci.md) | How was the full run shortened? Two builds side by side, and more JVMs. |
| **The target** | |
| [Where the time goes](where-the-time-goes.md) | What do 900 million items on 384 machines wait for? The load waits for CPU and each shard's slowest machine, and everything else for other machines. |
| [The main job](main-job-and-target.md) | What is timed? The worst source's freshness during a bulk load, and changes a second for each core. |
| [Tuning the peer](tuning-the-peer.md) | How is OpenSearch set up for a fair comparison? Every doubt goes in its favour. |
| [The baseline](baseline.md) | How fast was the first working version? Right, and too slow for the 5 s. |
| [The figures of 0.2.0](figures-0.2.0.md) | What did that release measure, against OpenSearch and on 96 machines? The runs that today's are compared with. |
| [The figures of 0.3.0](figures-0.3.0.md) | What did that release measure on 48 and 96 machines? |
| [The figures of 0.6.0](figures-0.6.0.md) | What did that release and the one before it measure on three nodes? |
| [Stalls](stalls.md) | Why is the rate within 1 s so far below the rate flat out? Seven causes, found by timing each stage. |
| [Dense runs](dense-runs.md) | What limits a full machine of 8 GiB? Runs of one column on real machines. |
| [Slower than 0.4.0](slower-than-0.4.0.md) | What did the new features cost the main job? Up to a fifth of its changes, since won back. |
| [Many cores](many-cores.md) | What limits a large node? Its loop. Nothing of the mend is in the product yet. |
| [Wide runs](wide-runs.md) | What do a search and a change cost on a fleet, before there is anything to rank? |
| [The largest run](largest-run.md) | Do power cuts, a full migration and 450 million items work on real machines? The answers are right, and the tails are too long. |
| [One shard or three](one-shard-or-three.md) | How many shards should three small machines have? Still three. |
| **Writes** | |
| [Loading a fleet](loading-a-fleet.md) | What keeps a first load from growing with the shards? |
| [Slow followers](slow-followers.md) | Should a load wait for one? No: it copies the store, and catches up. |
| [Atomic writes](atomic-writes.md) | How do one transaction's changes to an item show together? |
| [Child tables](child-tables.md) | How do many rows fill one group's lists? |
| [Two hops](two-hops.md) | How does a network's ban reach its creators' videos? |
| [First loads](first-loads.md) | What does a loaded item cost, and how would it be built once? |
| [Building once](building-once.md) | Who indexes a first load? One copy, whose files the others fetch. |
| [What a load leaves behind](load-debt.md) | Why were the minutes after a load slow? |
| [A load that rewrites less](loaded-tables.md) | How do new rows skip the memtable and most compactions? |
| [Plain puts](plain-puts.md) | What bounds the write path? Total CPU for changes, and the pacer for bulk rows. |
| [Rounds by need](rounds-by-need.md) | How does a thin stream of changes make fewer rounds on a fleet? |
| [Erasure](erasure.md) | How do deleted values leave every file? |
| [Write rules](write-rules-and-bulk-precedence.md) | Who wins between a file and a stream? Versions and fences decide, inside the state machine. |
| [Withdrawals and corrections](write-rules.md) | How does an item come back without a delete being undone? What is inferred only withdraws, and a served version sits beside the source's. |
| [Rules are a stored format](rules-are-a-format.md) | How can a rule be mended without a fork? By editions, and a test that replays a release's logs. |
| [Work in bytes](work-in-bytes.md) | How can no log exhaust a replica's heap? Work is bounded by the bytes that it rewrites. |
| [Links that return](links-that-return.md) | What of a linked group that a rollback brings back? It is compared with its parents before it is served. |
| [The commit tick](commit-tick.md) | How does a busy shard stop paying for each small write? One commit every 40 ms, which urgent writes skip. |
| [Reading ahead](reading-ahead.md) | How do disk reads stay off the loop? Workers read rows first, and such a row cannot be stale. |
| [Carried rows](carried-rows.md) | How do followers apply a change without reading? The leader's cold rows ride in the log. |
| [Cold rows](cold-rows.md) | How does a leader read a batch's rows at once? |
| [Staging's rows](staging-row-store.md) | How does a write avoid RocksDB and the collector? Each row lives once in pages of bytes, beside a log of notices. |
| [Staging's packages](staging-packages.md) | Where can fifty files be cut apart? Around the state machine, so that what changes rows stays private. |
| [Packed staging](packed-staging.md) | How does staging take half the disk? Packed values. Storing a value once was tried too. |
| [Decoding once](decoding-once.md) | Which steps of a change's path could go? |
| [Bulk pacing](bulk-pacing.md) | How many bulk rows may enter beside live edits? A window that adapts to their delay. |
| [Bulk turns](bulk-turns.md) | Why did a flood starve batches at one shard? Refusal was a lottery. Requests now take turns at the gateway. |
| [Write hubs](write-hubs.md) | What is left of a change's cost on a fleet? Gathered writes, fewer releases, and compression that was thrown away. |
| [Linked groups](linked-groups.md) | How does one ban reach 150,000 items? One home row, and paced rounds. |
| [An id's lives](lives.md) | Which item of a reused id does a write belong to? The one that it names. |
| [Fair waits](fair-waits.md) | Who waits on a busy shard? Not a ban or a light source, and equal values are not spread. |
| [Changing models](changing-models.md) | How do vectors stay while a model changes? The next model is a group of its own until a switch. |
| [Ordinary requests](ordinary-requests.md) | What of gzip, HEAD and a URL given as a path? |
| [The gateway](the-gateway.md) | How is JSON read strictly and cheaply, within a bounded heap? Streamed, with no tree. |
| [Memory for clients](memory-for-clients.md) | What stops requests within the limits from filling the heap? One budget for all that clients make a node hold. |
| **Replication and the cluster** | |
| [The Raft library](raft-library.md) | Ratis, SOFAJRaft or MicroRaft? MicroRaft, which a simulator can drive. |
| [A true majority](true-majority.md) | How did an ordinary move make two leaders, and why did no seed show it? Half of four could commit, and faults never hit the millisecond. |
| [A stop that cost three copies](restart-without-copies.md) | Why was a restarted fleet slow for minutes? A stop freed the one entry that a peer lacked. |
| [The log's hash](log-hash.md) | How is a fork noticed at any sequence? A running hash, remembered wherever the leader changes. |
| [The shared log](shared-log.md) | One log for each group, or for the node? One for the node, with numbered frames. |
| [Empty and old disks](disk-check.md) | How is a restored disk kept from voting? Peers witness a rising count. |
| [Bad stores](bad-stores.md) | How is a damaged or failing store found? And why does its replica keep its log while it heals? |
| [Placement and healing](placement-and-healing.md) | Who decides where replicas run? One planner, run again and again. |
| [Splitting shards](splitting-shards.md) | How do three shards become a hundred while serving? A new shard imports its half as a bulk job, and one delta switches the map with the cut. |
| [The fleet](fleet.md) | What grows with the number of nodes? Not a node's idle traffic, but the layout and the cut. And what broke on 96 machines? |
| [The fleet, run by run](fleet-runs.md) | What took 96 machines from giving up to 5,000 searches a second? Every run, the wrong guesses, and what is left. |
| [Laying a fleet out](fleet-layout.md) | How many shards, on which machines, and when do further copies pay? One copy a machine, and two wrong guesses about speed. |
| [Deputies](deputies.md) | How does the control leader stay out of touch with most of a fleet, and what still grows? |
| [Copies from files](copies-from-files.md) | How does a new search copy start, and when is a stand-in worth it? From a crash image of a peer, and seldom. |
| [Messages](messages.md) | What does a round cost between nodes? Four messages a commit, native TLS, and shared reads of the cut. |
| [Dense restarts](dense-restarts.md) | What bounds the start of a full node? |
| [Catching up](catching-up.md) | How does a full node come back after a kill, a long absence or an emptied disk? |
| [Rolling upgrades](rolling-upgrades.md) | How do two releases run together, with a way back? |
| [Detours](detours.md) | How does a call go round a cut link? In one place, by a race of two pings. |
| [The first searches](first-searches.md) | Why were searches slow after a start or a load? |
| [The first minute](first-minute.md) | What is still slow just after a load or a start, and what does a true flood do? |
| [Backups as jobs](backup-jobs.md) | Who moves a backup's bytes, and what survives a crash? |
| [No collapse](no-collapse.md) | Why did a restarted fleet bury itself? Admission at the hubs, and one budget for retries. |
| **Reads** | |
| [Who sees what](who-sees-what.md) | How do hidden items, bound keys and times of serving work? |
| [A second stage and traces](second-stage-and-traces.md) | How are the best hits ranked again, and how is a search timed? |
| [Sight under faults](sight-under-faults.md) | Do keys, times of serving and erasure hold while nodes fail? |
| [Batches by load](batches-by-load.md) | How does a small cluster stop paying for each search's messages? |
| [The cost of ranking](cost-of-ranking.md) | What do facets and vectors cost on a dense shard? |
| [Monotonic reads](monotonic-reads.md) | How do reads never go back, with no token? Every query is answered at exactly the cut. |
| [The cut](the-cut.md) | In the control log, or in leaderless registers? Both were built, and the registers won. |
| [Replicas and hedging](choosing-replicas-and-hedging.md) | Is a silent node frozen or busy? A probe tells them apart. |
| [An overload that fed itself](query-overload.md) | Why did searches fail after a load? Slow ones started over for ever. |
| [Search admission](search-admission.md) | Who refuses a search that cannot be answered in time? The gateway, by the wait that the nodes report. |
| [Hubs](hubs.md) | Why did a search cost 44 ms on a fleet? Packets. Gateways now batch through a few of them. |
| [Batched calls](batched-calls.md) | Why did hubs save so few packets? There were too many. One call a batch, hubs by load, and losing one. |
| [The search tree](search-tree.md) | How do messages stop growing with the rate? One fixed tree, and a bar across shards. |
| [Searches in a fault](searches-in-a-fault.md) | Why did a fleet refuse searches when it lost machines? |
| [A reader that rests](resting-reader.md) | Does reading HTTP in turns save wake-ups? Real machines showed no gain. |
| [A search's budget](search-budget.md) | Where do the microseconds go outside ranking? And how is Solr compared? |
| [The same scores through every node](scores-at-the-cut.md) | Where do rarities come from? From a stored table, which the sum of the cut picks. |
| [Matching and pruning](matching-and-boost-pruning.md) | How is a boosted query ranked without scoring every match, and alike on every replica? |
| **The index** | |
| [Its layout](index-layout.md) | One Lucene document an item, or columns and a log? Both were built, and the columns won. |
| [Fresh text](fresh-text.md) | A refresh for each generation, or an overlay in memory? The overlay, at a tenth of the CPU. |
| [Text by term ids](text-by-term-ids.md) | How does a change of text cost half? One lookup a word, and no rewriting of what is about to be replaced. |
| [The record log](record-log.md) | What must a change read, and how tight are the files kept? Nothing for a number; tighter the quieter it is. |
| [Packed records](packed-records.md) | How do more items fit in a GiB? One compressed entry a record, at a price in CPU. |
| [Numbered words](numbered-words.md) | How did changes get cheap again? Text is stored as the numbers of its words. |
| [Polite upkeep](polite-upkeep.md) | Why did a replica stall on a busy machine? Its drains had a low priority. They now rest instead. |
| [Memory follows values](memory-follows-values.md) | What does a sparse field cost? What it holds, and heap is reserved before a write. |
| [Postings of our own](postings-of-our-own.md) | Lucene's postings, or bits and bytes? Our own: a third of the CPU, in nearly three times the disk. |
| [Sections and tiers](sections-and-tiers.md) | How does a replica of a fleet rank in a third of the time, and why is a repeated search ranked again? |
| [Words as people write them](words-as-written.md) | How does `wifi` find `Wi-Fi`? Other forms at the same position, found once for each distinct run. |
| [Equivalent text](equivalent-text.md) | How does text that Unicode counts as equal match alike? One normal form, and stems without accents. |
| [Finding what was meant](finding-what-was-meant.md) | Which ranking finds the most? Every one that was tried, and how the page is shaped. |
| [The results page](results-page.md) | What made a whole page, and the dearest kinds of search, cheaper? |
| [Cheaper facets](facet-leaders.md) | Why does a cheaper facet make the results page's ratio worse? |
| [The results page again](results-page-again.md) | What is left of its cost? |
| [Search copies](search-copies.md) | Does each copy index, or copy segments? Each indexes; copying saved too little. |
| [Vectors](vector-index.md) | HNSW, or a log of quantized vectors? The log, for its cheap writes. |
| [Vector clusters](vector-clusters.md) | Scan every vector, or sort them into clusters? Clusters in a mapped file, skipped by a rule that the data sets. |
| [The vector funnel](vector-funnel.md) | How does a vector search read less? A sorted log, and the best clusters first. |
| [Vector sections](vector-sections.md) | How is a filtered vector search cheap on a dense shard? It skips the other values' vectors. |
| [Narrow filters and noise](narrow-filters-and-noise.md) | How is a vector search cheap under a rare value, or among vectors without topics? |
| [A dense index](dense-index.md) | How does a search replica hold seven million items? Columns outside the heap, and bounded upkeep. |
| [Ranking in memory](ranking-in-memory.md) | How does what ranking reads fit a small machine? Packed postings, and a heap that shrinks. |
| [Who owns the page cache](who-owns-the-page-cache.md) | How do ranking's files stay cached, and why is a record still stored twice? |
| [Long texts](long-texts.md) | How does an edit leave a long text alone? That is indexed apart. |
| [Real text](real-text.md) | What do long texts in sentences cost? |
| [A shared second index](shared-second-index.md) | How does a second index fit on a full machine? It starts as links to the first one's files. |
| [Facets and slow requests](facets-and-slow-requests.md) | Who pays for a doc's list of keywords? The first query that needs it. And what does an idle node spend? |
| [A second index](second-index.md) | How does a field change its type while serving? A second replica of each shard, under the same cut. |
| **Sources** | |
| [PostgreSQL](postgres-snapshot-and-stream.md) | How does a snapshot run beside the change log? With versions from commit positions. |
| [PostgreSQL's continuity](postgres-continuity.md) | How is it known that the log told the whole story? Epochs, which start when it may not have. |
| [Kafka and dead letters](kafka-and-dead-letters.md) | What happens to an unreadable event? It is kept, and the value that it replaces is withheld. |
| [Kafka's deletes and order](kafka-deletes-and-order.md) | What of deletes with no version, reused ids and expired tombstones? And how many batches may be in flight? |
| [A log's order](log-order.md) | How are Debezium's events ordered without a version? By staging, row by row. |
| [A source's state](source-state.md) | How does each reply know what it may lack? Heartbeats keep a local table. |
| [Real Debezium](real-debezium.md) | What does it really send, and which of its settings lose changes? |
| [First reads](first-reads.md) | How is no item served before the rows that can hide it? |
| [Late partitions](late-partitions.md) | When have all of a snapshot's rows come, and what cannot be known? |
| [A broken table](postgres-broken-table.md) | How does one table's trouble leave the others alone? |
| [One sweep](one-sweep.md) | How does a reload find what is gone, in one pass? It marks what it has seen in staging. |
| [One table of conversions](one-table-of-conversions.md) | How does a column become a field, the same through every way in? |
| [Places](places.md) | How does an event have one effect, however often it is read? Staging remembers where it stood in its stream. |
| [What the connectors assume](connector-assumptions.md) | Do PostgreSQL, Kafka and the Parquet reader behave as the code expects? Seven mismatches, and what was sound. |
| [A schema registry](schema-registry.md) | How are Avro and Protobuf read? As Connect's JSON. |
| [Spreading sources](spreading-sources.md) | How do several nodes read one source? |
| [S3](s3.md) | Which client, and how are backups kept there? |
| [Lookups](fenced-lookups.md) | How is a lagging replica survived? By the version in its reply, and a budget for the primary. |
| [Importing files](importing-files.md) | Where is a file read, and what of ambiguous values? By the command, which never guesses. |
| **Running and testing** | |
| [The runtime](runtime.md) | How many threads does a message cross? Logic and sockets share one. |
| [The JVM on two cores](jvm-on-two-cores.md) | Which compiler and collector flags pay? Less inlining, G1, and huge pages. |
| [A cold start](cold-start.md) | How is a node fast from its first request? It rehearses on a throwaway cluster. |
| [Getting past a gateway](gateway-rotation.md) | How do the client and the load avoid a failed gateway, and which delays were the load's own? |
| [Monitoring](monitoring.md) | Who reports freshness? Each shard's leader, when it is scraped. |
| [The console](console-refresh.md) | How does it refresh in place, and name the nodes that are down? |
| [The simulator](simulator.md) | How is the real code run under seeded faults, and which bugs did that find? |
| [Analyzers](analyzers.md) | How do fields of different languages share one query? The same words everywhere, and a marked stem beside each. |
| [The audit](audit.md) | How is search compared with staging while writes go on? Page by page, with a view at or past each. |
| [Backup](backup.md) | A copy of the files, or lines of changes? Lines, which load into any number of shards, from one snapshot a shard. |
| [Restores and rollbacks](restores-and-rollbacks.md) | How does going back lose nothing? Epochs of fences, dated points, and values that outlast their group. |
| [Running short](running-short.md) | Who refuses new items when heap or disk runs out? The shard's leader, before the log, and imports first. |
| [Room in slots](room-in-slots.md) | How is room counted in one account? |
| [Trying the package](trying-the-package.md) | Do the unit, the alerts, the tutorial and an upgrade work when they are run? What was run, and what was not. |
| [Containers](containers.md) | How does a new pod avoid waiting for an absent peer? Its note stays on the machine. |
| [Outside assumptions](outside-assumptions.md) | Do the libraries, the new code and the defaults do what was assumed? Ten times they did not. |
| [The promise check](promise-check.md) | How are the promises judged from outside? From what clients sent and got back while nodes failed. |
| [The last run of the known cases](last-cases.md) | Are the faults of earlier releases still mended? |
| [Ages by two clocks](ages-by-two-clocks.md) | How does a node notice that its machine was suspended? |
| [The manual's check](manual-check.md) | Where did a model that was new to the project stumble? |
| [What the fixes of 0.6.0 cost](cost-of-0.6.0.md) | How much slower than 0.5.0 is it? |
| [Flaky tests](flaky-tests.md) | Which tests failed by chance, and why? |
