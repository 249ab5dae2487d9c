# no-view-after-split-and-switch

Status: open
Rank: 3

In one simulated run, a search replica still had no view of its shard at the final sequence, 90 s after the writes had stopped. No check found a wrong answer.

## Who found it, and how it showed

A run of twelve seeds of one scenario, on `9e8fd884` with changes to recovery and the checker only:

```sh
bin/freshet simulate --nodes 3 --seed 10 --scenario chains
```

It fails with `converges: n0 has no view of shard 0 at 1297`. Node n0 was cut off while the queries switched to a second index. It was still catching up on shard 0 when that shard was split again.

## The cause

It has not been traced, so the rank is a guess, and the checker may be at fault. The tests run only the scenario's first three seeds.
