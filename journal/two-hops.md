# Two hops, and inputs from several groups

## The problem

A network's ban had to be copied into its creators' rows by a trigger, and an embedding could not take captions beside the title.

## Two hops

| Option | Verdict |
|---|---|
| The creator's row holds a copy of its network, and passes both on | A ban is a fan-out of fan-outs, each of which asks every shard. Tokens would have to follow a tree. Not built |
| The item links to the network that its own copy of the creator names | Chosen. The second hop is an ordinary link, so a ban is one fan-out, and backfills, splits and room work unchanged |

The cost is that a creator's change of network makes each of its items read the new one, hidden for that moment. A token waits for the links twice, since the first answer sets the second link.
Waiting once on the leader for both was rejected: under steady writes the second hop may never have caught up at the moment of asking.

Deleting a creator would have lifted its network's ban from its videos. So a deleted parent keeps its link, and nothing of the network is served through it.

The first version also gave the creator's own row a cell of the network, which was owed for ever. The simulator missed that, since it never listed that group's debts.

## Several inputs

Many rules can change or end an input, so the group becomes owed in one step after them all, by comparing the row before and after. Its version joins those of its input groups. That raised the limit on a version's parts from 16 to 32, and limits the groups to four.

## Figures

Three nodes on three cores of a busy machine. The time is from the write until its token is in the cut.

| | 30,000 items | 300,000 |
|---|---|---|
| A ban of a network with a tenth of the items | 0.16 s | 0.43 s |
| A new name for a creator with a twentieth | 0.22 s | 0.34 s |
| That creator moves to a banned network, and back | 0.22 s, 0.19 s | 0.63 s, 0.74 s |
| From a caption's write until the tokens of title and caption are served, median | 30 ms | 31 ms |

The simulator's `chains` kept every promise on 8 of 8 seeds.
