# The largest run, and real power cuts

## Does an acknowledged write survive a real power cut?

A killed process leaves its unsynced writes in the page cache, so `freshet faults` cannot show a missing fsync, and the simulator shows it only for the files that go through its own disk.
This takes three machines whose disks drop what was not synced, and one for the load. The same machines rehearse the scripts of the large run.

**It does.** One run of `12c682a6` had 400,000 items, and 4,444 changes, 2,000 bulk rows and 200 searches a second for 330 s. Power was cut three times on all machines at once, and twice on one.
Each node lost its note in `/dev/shm` too, as in a reboot. All 2.2 million writes were acknowledged in the end, every item's final state was right, and none of 5.5 million checked values went back.
After the cuts of all, a change that fell due took under 5 s again after 56, 46 and 43 s.

## Where does a full column's time go?

Profiles of one large machine miss the cost of packets, wake-ups and scarce pages. So the same three machines are loaded with 7.1 million items, and profiled during the load, in the minute after it, and once they are warm.
