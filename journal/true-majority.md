# A true majority, and how the fork was missed

**The problem.** MicroRaft 0.9 commits and reads with half of an even group of four or more, unless a
membership change is open on the leader. Within one membership that is sound, because an election needs more
than half. Across two it is not. With voters a, b, c and d, leader b logs the removal of d and is cut off. Then
a is elected, and commits with d. But b and c are a majority of the three that b's log names. Every drain,
rebalance and repair passes through four voters. A scripted history forked in 20 of 20 seeds with three
copies, 20 with five, 7 with four, and 5 in growth from three to five. All four now give 0 of 20.

We knew of the half: the manual described it, the disk check allowed for it, and a test asserted it. The
wrong guess was that "survives the loss of any minority" is all that a quorum has to do.

## Changing one method

| Option | Why, or why not |
|---|---|
| Hide acknowledgements from the library until a majority has sent them | Four classes ask for the quorum, for commits, reads and stepping down. Each would need a trick of its own |
| Never have an even group | A change of one member at a time cannot avoid it, and four copies are allowed |
| Our own copy of the class | Copies source, and wins only if it comes first on the class path. `lib/*` has no defined order |
| An agent, or a class loader | Every way of starting a JVM would have to know, and tests too |
| **Rewrite the class in the build** | Chosen. The `microraft` module unpacks the jar, and the JDK's ClassFile API puts an early return in the method. The library's jar is a provided dependency of that module alone, so no class path has both |

A node builds a group of four at start-up and asks for its quorum, so a stray copy of the library's jar stops it with
that jar's path. The original code stays behind a new field, which only `--without true-majority` sets. That keeps the
proof that the simulator finds the fault as a test.

The price is that a group of four waits for three. During a move it still tolerates one slow or lost member.

## Why the simulator passed

The fork needs the leader to be silenced between logging one entry and sending it, and then a two-and-two split
between the next election and the new leader's first append. Each window is about a millisecond, and faults came
at random times, every 150 to 750 ms on average.

Events are now read off the wire, as a message is sent and before the network decides its fate. Watching the
replicas' state was the other option, but it shows only committed memberships, and the entry that matters is the one that never
commits. A blow may be followed by another on the election that it causes, with the two leaders apart and the voters about evenly
split. Nothing in that names a removal or a size of group.

With the old quorum, on five nodes, 9 of the first 100 seeds of `ambush` failed, and 7 of 60 after the traffic had changed. They
showed lost writes, one version given twice, views that differ, and the library throwing. Two of the seven were a surprise: the **control**
group ended with two memberships for good, and no node stopped. The library overwrites a follower's committed entries without a
word. That led to the first check in [the log's hash](log-hash.md).

## What else the simulator found

Of the first 2,000 seeds with these faults, withdrawals and reused ids, 6 failed.

- In one, an orderly stop erased the last segment of the log. A write came after the log was closed, and the file was created anew. A closed log now writes nothing.
- In five, a counter took one write more than was acknowledged. A write that had been answered `deleted` arrived once more, after the id was used again. See [the write rules](write-rules.md).
