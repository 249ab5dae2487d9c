# Freshness on a fleet

## The question

On 75 machines that are 43% busy, a change takes 232 ms to be searchable, and two thirds of that pass before its acknowledgement.
A write hub holds it for up to 120 ms, and the assembler waits up to 50 ms for a third copy. Both waits save something, and only real machines say how much,
because a round's cost there is mostly the kernel's, and cold caches.

- What do a shorter tick, no write hubs and a shorter wait for the third copy each gain, and what CPU does each cost?
- Which step is slowest once nothing waits on purpose?

The smallest fleet that has both write hubs' long tick and searches' relays has 75 machines. It needs only 20 million items, since the answer does not depend on the size of a shard.
One build switches the settings every 30 s, so that all are compared on the same machines.
