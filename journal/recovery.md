# Founding the control group anew

## The problem

A tester emptied two of three control nodes beside three sound data nodes. For 75 s, 11,885 of 11,888 searches failed, every write was acknowledged, and no backup could be taken.
Nothing would ever have changed that. The shards held everything that mattered, and only the group that says where they are was gone.

## The options

| Option | Verdict |
|---|---|
| Make the survivor the only voter of the old Raft group, as `LastVoter` does for two voters | It needs a survivor. Two old members that return are a majority of the same group, with the same name and overlapping terms, so their log and the new one would fork. Not built |
| Let `backup` run from a node's own map, and restore into a new cluster | It saves the data, but ends every token and cursor, needs a second fleet, and takes hours. Not built |
| Give the cluster a new id, so that the transport refuses old nodes | The shards' groups carry the id in their names, and would be cut in two while the news spreads. An old node would have no way back. Not built |
| Found another Raft group under the same cluster id, and number the groups | Chosen. One path serves with and without a survivor |

## How the old group is shut out

The first idea was to check the number in control requests and in the keepers. That is too little. An old majority that restarts has lost its keepers' memory, and rebuilds its cut from the
shards' heads. It can get a head from a leader that has not heard either, whose followers have. So the number has to travel with Raft's messages, and with every other.

It follows the method's name in each message, as `@2`, and costs nothing in a cluster that was never recovered. Sending it once for each connection, as the level is sent, would have needed
the same in the simulator's transport and in carried messages.

A node that learns a number stops leading earlier groups, keeping their cuts, taking their layouts, putting their configurations into a shard, and finishing queries by their maps.
It goes on taking writes. Dropping the messages of nodes with a lower number was considered, and would have stopped the shards while the number spreads.

Versions of layouts, revisions of metadata and numbers of epochs carry the recovery in their high bits. So every comparison that existed prefers the new group, with no new case.
Configurations and the attempts of split shards skip 1,000 for each recovery, since an absent node may hold an index or a Raft group under a number that nobody else has heard of.

### What no message can reach

Keepers that were frozen wake with their memory, and can serve their old cut before they read their first message. So a keeper that has stood still for 4 s counts as restarted. A recovery cannot begin
sooner than 5 s after the last word of a leader. The price is a new epoch after each long pause.

Keepers that keep running behind a cut network cannot be stopped. A lease would do it, but the side would have to hear from a shard's majority, and searches are promised to go on without one.
The command therefore says to stop such nodes, as `vouch` takes an operator's word.

## Two operators, and a node that dies

Ballots with random bits would let the later operator always win, and so destroy a group that the earlier one has just founded. Instead both choose the same number, a node promises it to one attempt
and fsyncs that, and an attempt needs a majority of every shard. Both ask the same node first, so the loser has changed nothing.

The node that runs the command is the new group's only voter at first, whatever its roles. It needs no protocol to seed the group, and the planner moves the group to its members in under a second.
The keepers are the future members from the start, so that node cannot serve alone if it is cut off. Old stores stay until the group has its members, so a second recovery still finds the metadata.

## What is taken from where

The newest map that is left may still be behind the shards, whose leader may have been the only node to hear of a change. So each shard's leader reports its head, configuration, members and splits,
in a survey that begins after a majority has promised. A child that has opened is made to serve, since it may have taken writes.

Dropping all metadata would have been one path fewer, but would lose how ids are spelled, and every floor of a truncation. So all is kept, and these are mended:

| Value | Why an old one is wrong |
|---|---|
| API keys | A revocation may be missing. Keeping only the caller's key needs no secret beyond the one that has just been shown. The first admin key is suspended too, since its revocation is only a stored mark |
| PostgreSQL's epochs | An unknown successor has staged higher versions. The source starts anew, above the present second |
| The order of erasure | Nodes remember a higher round as done |
| Tables of word statistics | Gateways hold later ones than the store |
| Jobs | One may have been cancelled |
| The cut's time | It is the latest that any node has read or kept, and at least what most clocks show |

Kafka's offsets need nothing. They are saved only after staging has the events, and staging has lost nothing.

The gap is of a kind of its own, because a plain topic has no reload, and its operator may know that nothing was lost. That word has its own handle, so it answers no other question.

## What the tests found

| Found by | What was wrong |
|---|---|
| 4 of the first 100 seeds | A second index kept its old version, and refused every generation from the shards, which had the new one |
| 1 of 300 | A gateway that had been cut off stored a table of words that followed the old group's, and two searches at one cut scored differently. Tables now name their recovery |
| 1 of 300 | A node that stood still during its own survey left itself out of the next one |
| `freshet faults` | Its checker expected a tombstone to keep a whole ruling. The pass of erasure that a recovery starts cuts that, as the manual says. The checker now allows exactly that, after a recovery |
| `freshet faults --workload sight` | A suspended key got 401, which tells a writer to give its line up. It gets 503 now. Reading that code showed that a second recovery took suspended keys for revoked |

With `--without recovery-fence`, 1 of 30 seeds read a deleted item at an earlier version.

On the last builds, 150 of 150 seeds on 10 nodes held, and one seed on 201 nodes, which went through three recoveries. A last run of 220 seeds on 7 nodes failed 22.
In 21 the script waited for ever, because it no longer believed an emptied member that had become the leader. After mending that, seeds 1 to 74 were run again and held; they include 10 of the 21.
In seed 193 an assembler that lacked its shard's configuration repeated a failing fetch without a pause, once its backlog was large. It now waits for its next generation's time.

## While the keepers are away

A tester suspected that something grows while writes go on without the cut, and had seen searches fail after the keepers' return. Three control nodes and three data nodes shared four cores, with one shard and
5,000 changes of 30 columns a second. Two control nodes were killed for 160 s. Each row is one run.

| Live heap of a data node, MB | Before | 40 s | 80 s | 120 s | 160 s | Afterwards |
|---|---|---|---|---|---|---|
| The view at the cut stays open | 34 | 164 | 294 | 425 | 482 | 72 |
| It goes after 100,000 changes | 42 | 76 | 78 | 79 | 79 | 73 |

The open view kept the index's log of replaced values. Throttling the writes would have bounded it too, but they are promised to go on.

In both runs the first search was answered as soon as a returning process listened, 5.4 and 4.6 s after its start, and none that began after the first second failed. The tester's
"has no view at the cut" did not show. The guess is that those searches had spent their time waiting for the keepers, and reported the last obstacle that they met.
