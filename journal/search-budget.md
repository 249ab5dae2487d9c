# What a search costs outside ranking

## The budget

One node with TLS and a key, 100,000 items, the viewers' mix with its tenth of vector searches, 16 connections on loopback, and ten hits with their catalog group.
The shares are from async-profiler, by CPU time. The whole was 583 µs a search, on a machine so busy that the same run also gave 797. Trust the shares more than the times.

| Stage | Share | µs |
|---|---|---|
| HTTP, with the socket's reads and writes | 10.9% | 64 |
| TLS | 1.6% | 9 |
| Routing, and the key | 2.3% | 13 |
| Parsing the JSON | 0.8% | 5 |
| Checking the request, and splitting its words | 5.0% | 29 |
| Reading the cut, on one node | 0.7% | 4 |
| Coordination on the node's loop | 12.9% | 75 |
| Four hand-overs between threads, and the query threads' queue | 6.3% | 37 |
| Ranking by words | 19.5% | 114 |
| Ranking by vector | 20.8% | 121 |
| Reading ten records, half of it decompression | 12.3% | 72 |
| Writing the reply of 2.6 KB | 4.0% | 23 |
| The compiler, the collector and the rest | 2.8% | 16 |

About half of the first row is the kernel, which on loopback also delivers the reply to the client. No stage outside ranking stands out, so the
gains here are small. The largest are coordination and records, and not HTTP.

## What changed

Each figure is a share of all the node's CPU, from one profile before and one after.

| Change | Before | After |
|---|---|---|
| Whole records, 12 KB a reply: stored text goes out as UTF-8 without being decoded, and floats are written into the buffer | 17.9% | 14.6% |
| The same, for the catalog group alone | 4.1% | 4.0%: no gain that shows |
| A group whose fields are all chosen is not decoded and encoded again: all of reading records | 13.6% | 12.3% |

Jackson's faster writer of numbers gave the JDK's text for three million random floats and as many doubles. Most of a whole record's cost is still its
128 floats, so a client that does not need the vector should choose its `fields`.

**A refusal** takes about 25 µs under a flood of 4,800 a second, nearly all of it the socket, TLS and HTTP. A future that passes a failure on wraps it in an exception with
a stack trace, so the route now turns the failure into its reply at once. That was not timed before the change. Refusing before the JSON is parsed would save under
5 µs, and admission needs the search's keys to tell rare kinds from a flood.

A new TLS connection cost as much as several searches. With 3,000 clients connecting at once, handshakes with the JDK's engine took 70% of the HTTP thread.

## The contest with Solr

`bench compare --peer solr` keeps both sides up on the same cores, and lets them take turns. It has been run whole once, on 50,000 real names and summaries, and every
answer of both sides passed its check. **That run gives no fair figure.** It said 4.4 times, with Freshet at 136 to 155 µs a search, but Solr took 960 to 1,500 µs, where a warm Solr is
known to take about 200. On the crowded machine its rate had stopped rising while its code was still being compiled. Each side now warms up for at least a minute. A run at 500,000 items on a
quiet machine is still owed.

The text is reduced to the letters a to z and digits. Otherwise the two analyzers would disagree on what matches, and one brute-force check could not serve both.
