# Requests that take effect late

## The problem

A client that gets no answer goes to another node, finishes, and moves on. Its first copy still waits in a paused node's socket, or in a proxy. Eight bugs of 0.5.0 were such a copy, read later against a cluster that had changed.

## The rule

A final answer stays true, and a command acts only on what its sender saw.

**Atomic writes.** A shard remembers a hash of the lines that it answered `conflict`, or `invalid` under the present configuration. It keeps each as a writer's window of one seq, so splits, snapshots and backups carry it with no new code.

| Weighed, not built | Why not |
|---|---|
| A fingerprint in the failed line's cell | It bounds the memory, but forgets the first of two refusals, and needs a new mark and a new form in backups |
| Forgetting after some days | The answer would be final only for so long |
| Remembering only conflicts that could turn into something else | Nearly all can: a stale `expect` turns into `deleted`, or into a `duplicate` of its own retry |

The hash is of the lines as they are logged, with the ids of groups and fields. A cluster that is restored with other ids, or a field that is retyped meanwhile, therefore decides a resend anew.

**Commands.** `Commands` wraps every route, by the table in `LateCopies`. A node does not start if a route that is no GET is missing there.

1. A command is dropped if its client has left, or if the node paused for a second between the command's arrival and its start. The kernel dates the arrival, so a command that comes just after the node wakes is not refused. This needs nothing of the client.
2. Each command takes a turn: a compare-and-set of one key in the control group. A revision stands for that key, the configuration's version and, for a yes, the source's question. So a copy that names one is dead once any later command has begun.
3. Work that goes on after the start guards itself. An edit of the map stops at a pause, a configuration is installed only on the version that it was planned on, and a pass over dead letters spares later ones.

A revision for each thing that commands change was weighed. It needs a check in each of twenty endpoints, and misses a reversal that changes nothing: a drain is held up, `--undo` finds nothing to undo, and the drain arrives.
With one turn, unrelated commands outdate each other, so the client reads the revision again and repeats, but only if the refusal came within a second. The first design always repeated, and so [gave a held yes to the next question](bugs/outdated-yes-is-sent-again.md).
The key holds a hash of the last command, so that a command's own turn does not outdate its resend.
Jobs have their own revisions, because a writer's key may report, and must not be able to hold up an admin.

The revision travels in a header, which 0.5.0 ignores, and a client goes without one if the node has no such route. The turn's key and the list of ended backups are written at level 3 too: 0.5.0 reads neither, and a command through one of its nodes merely takes no turn.

## What a late copy of each request does

| Request | A late or repeated copy |
|---|---|
| A line with a version, a seq or a fence | Is superseded, or a duplicate |
| An atomic write that conflicted | Conflicts again |
| A lone `expect` without a seq | Applies if its expectation holds by then. Nothing tells it from a new request, and the manual asks for a seq |
| Searches, plans, `/v1/reloads` | Change nothing |
| Audits, and a request for a pass of erasure | Act on what they read then, and are right at any time |
| `/v1/sweep` | Withdraws only rows that are older than its reload's fence, and is dropped after a pause |
| A restore's rows and parts | Name the configuration that they load into |
| A job's report or cancellation | Is dropped after a pause, or outdated by the job's next report |
| `/v1/node/vouch` | Is dropped after a pause. It takes no turn, since it must work without the control group |
| All other routes | Are dropped after a pause, or outdated by the next command |
| A peer's change of the map | Names the version that it follows |
| A peer's write of metadata | Applies at most once, by its node's session and number |
| A hub's or a detour's write | Is one of the first three rows |

## The fault run

`freshet faults --fault freeze-with-requests` freezes each gateway in turn while it holds atomic writes, a configuration and a new key. One of them is the hub of writes.
These are all its runs, each with seed 1 and 300 changes a second, on shared cores.

| Nodes | Result |
|---|---|
| 0.5.0, with TLS | 86 breaches: 60 pardons that had waited in a gateway, 20 more, which is one round of those sent by way of the hub, three configurations and three keys |
| This release, without TLS and with it | Both passed |
