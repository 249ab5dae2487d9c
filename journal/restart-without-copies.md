# A stop that cost three full copies

## The problem

After an orderly restart of 24 machines, full traffic took 6.2 s to show, and the fleet stayed slow for two minutes. We had put that down
to cold code, as the earlier 12.4 s on 48 machines. Counting messages by method showed `raft.v1.page`, which only a copy of a store sends.
Three of the eight shards were copying their whole store to their former leader, for 130 to 160 s each.

The nodes had all been told to stop at once. A leader hands over before it stops. Its successor writes one entry for its new term, and then
stops too. A stop takes a checkpoint, which freed the log up to the last applied entry. So after the restart nobody's log held that one entry,
and the old leader could get it only with a copy of 1.5 million rows. No test saw it, since a test's copy takes a moment and gives right answers.

## The options

| Option | Outcome |
|---|---|
| Hand nothing over when a node stops | A rolling restart would then wait for an election at each node. Not built. |
| Keep a fixed number of entries behind every checkpoint | A quiet group's tail would pin the oldest segment of the shared log for good. Not built. |
| Store the missing entries in the checkpoint's record | A second place for entries, and a new format. Not built. |
| **At a stop, sync the store but free the log only as far as every member is known to have it** | Built, `4ce32bc`. A store that is ahead of its checkpoint is what every crash leaves, so nothing else changes. |

The log stays bounded, since the checkpoints of a running node free it as before. A crash of all nodes just after such a checkpoint can still cost a copy.

It also saves a group that used to be lost. `BadStoreTest` had two stores damaged after a stop, and the third behind, and expected the group to stay down. Now the logs
bring the third up to date. That test frees the logs by writing instead.
