# Lookups: a fence in the reply, and a budget that holds

## The problem

A replica 30 s behind answers "item X is at v7" with v6. Trusting it leaves a stale value for good.
Waiting for it hides innocent items for 30 s. Sending everything to the primary is the outage that the
replica was there to prevent.

## One resolver, with no state

Debts are rows in staging, so the resolver only sweeps them, starts a try for each that is due, and
never waits for one. Lookups, derivations and the PostgreSQL connector's repairs are three payers
behind it. Polling fast enough for a 100 ms takedown would keep an idle node busy, so it polls twice a
second, and whoever makes a debt sends it a signal that may be lost.

## The quick lookup goes to the primary too

If only the resolver could use the primary, every announcement during a lag would hide its item for
two more commits. So once the replica is known to be behind, the quick lookup itself goes to the
primary, in the same batches and the same budget. Only a debt's first try, and a probe sent 50 ms late,
count as evidence of lag: a quick lookup often beats even a healthy replica, and a retry may be for a
version that will never come.

`bench --scenario lagging-replica --items 50000 --rate 4444 --queries 100 --seconds 60`, 3 nodes of 2
cores, a real PostgreSQL replica, and an 11-million-row backfill on its primary:

| | First run | At commit 2eab833 |
|---|---|---|
| Freshness of the worst source: p99, max | 219 ms, 396 ms | 192 ms, 279 ms |
| Takedowns: p99 | 199 ms | 166 ms |
| Item-seconds hidden while owed, sampled ten times a second | 0.3 | 1.6 |
| Lookups in the primary's busiest second, of 100 allowed | 93 | 99 |
| Wrong values | 0 of 771,017 | 0 of 684,973 |

Without the fence (20,000 items, 30 s, shared cores), 27,181 of 418,902 served values were wrong, and
192 items were still wrong at the end, among them ones that had been taken down.

The replica is held back by `recovery_min_apply_delay`, so that the lag is 30 s on any machine. We did
not try to make the backfill alone cause it.

## The budget: a wrong guess

The first version spaced requests evenly at nine tenths of the rate, and passed its test and the
scenario. Then 800 announcements at once, against a single-item service on a busy machine, put **207**
requests into one second of a budget of 200: requests bunch up on their way. No margin fixes that.
Now a request counts until a second after its *answer*, which bounds what the server sees whatever the
delays. The same trial gave 198.

That trial also showed the budget lying idle, as debts timed out of the primary's queue and then backed
off. A debt that only waited for its turn now queues again at once. Together: 6.0 s before and 5.5 s
after, one run each, where the budget alone needs 4.

## The HTTP client: another wrong guess

The JDK's `HttpClient` seemed free. In a profile of the main benchmark it was 73 of 2,084 samples, more
than the rest of this module together (48). Process CPU for one small POST, from a virtual thread, in
the first and the fourth round of 5,000, on a heavily loaded machine:

| Client | First | Fourth |
|---|---|---|
| JDK `HttpClient` (commit 1eb05c5) | 2,764 µs | 932 µs |
| JDK `HttpClient` with a direct executor | 2,036 | 912 |
| `HttpURLConnection` | 1,034 | 380 |
| Apache's minimal blocking client | 1,344 | 438 |

`HttpURLConnection` keeps five idle connections to a host unless a JVM-wide property says otherwise, and
has no deadline for a whole request. Apache's client has both, at nearly the same cost.

## Who goes first at the primary

In 0.1.0 each group had its own budget, so a takedown could wait while a backlog of harmless lookups spent
another group's share of the same server. Groups that name one server now pool their rates, and a group that can
hide an item takes the next turn whenever it is waiting. A separate setting that names the pool would be more
explicit, but the default would have stayed wrong. The price: one group may use more than its own
`primary_per_second`, though the server never sees more than the sum.

## HTTPS

It had never been run. It worked, but a private authority could only be trusted through the JVM's options, and
the refusal was a line of PKIX class names. Hence `ca_file`, and a message that names it.
