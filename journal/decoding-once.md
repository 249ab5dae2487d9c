# Decoding a change once

The aim was 1.5 times the changes of 0.4.0, flat out. The profile is flat: the index has 27%, applying 17%, parsing 8%, the fetch 5% and building records 3%.

| Step | What was done | Share of samples before; after |
|---|---|---|
| Finding the end of a varint, by a loop | Eight bytes at once, in writing too | 7.5%; about 2.6% |
| The rules decoded the write's cell and the owner's again and again | A row remembers its last two small cells | 6.4%; 4.2% |
| The fetch missed the cache for each row in turn | 64 rows are asked for together | 5.3%; under 2% |
| A leader decoded each batch four times, and a follower twice | Twice and once, while rows are cached | Too small to see |

The rows overlap, and no step was timed by itself. `bench --items 100000 --rate max --queries 0 --probes 0` took 66.8 µs a change
on 0.4.0 and 56.5 µs afterwards, in one run of 25 s each. That includes the other work since 0.4.0, such as the new admission and the
proofs of the cut, so those have left no loss. **The gain is 1.18 times, and the aim is missed.** The rates were 58,000 and 104,000 a second,
but they cannot be compared: the shared machine gave the nodes 3.9 cores in one run and 5.9 in the other.

The wrong guess was that encoding each row again for its publication matters. It is under 3%, and was left. What remains is done
on every copy: the index, and the rules. A log of effects would spare followers the rules, which is about 7% of all.
