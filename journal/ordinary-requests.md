# Ordinary requests and machines

Testers, all of them models, met these faults of release 0.4.0 in ordinary use.

| The fault | The rule now | What was rejected |
|---|---|---|
| `backup s3://bucket/x` wrote a local folder, and reported success | One converter makes every path of every command, and refuses a URL | A check in each command, which the next command would forget |
| A gzipped body was refused as bad UTF-8 | `Call.stream` gathers the packed bytes within the route's share of the heap, and unpacks 64 KiB in each turn of the event loop. The size limit holds before and after | Unpacking in Netty's pipeline, which would run before the key is checked. The JDK's reader, which takes a damaged second member for the end |
| `HEAD` got 405 | Every `GET` takes it, and a 405 has `Allow` | |
| A node died with a stack trace where `/tmp` is `noexec` | It probes the folder first, names the remedy, and exits with 2, on which the service file does not restart it. Reading Parquet names the same cause | Unpacking into the data folder, which may be `noexec` where `/tmp` is not. Each library also has its own setting for the folder |
| A short timeout said that a shard has no search replica | An attempt that ends after the deadline gives no cause, so the step that used up the time is named | |
| The console's jobs swapped rows, so Cancel stopped the wrong import | The page keeps the order in which it first showed them, and Cancel asks first | Sorting by name, or by the newest start. A new job would still move the others |

`MainTest`, `OrdinaryHttpTest`, `HttpApiTest` and `MonitoringTest` test them. The test of timeouts relies on a race: among its 600 searches of 1 to 3 ms,
the old code gave the false cause in the one run that was made with it.
