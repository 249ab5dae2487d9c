# The largest run, and real power cuts

## Does an acknowledged write survive a real power cut?

A killed process leaves its unsynced writes in the page cache, so `freshet faults` cannot show a missing fsync, and the simulator shows it only for the files that go through its own disk.
This takes three machines whose disks drop what was not synced, and one for the load. The same machines rehearse the scripts of the large run.
