# feed-parents-exhaust-heap

Status: fixed
Rank: 2

Readers of `/v1/feed/records` ran a node out of heap when small items were linked to many large parents.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

32 readers waited while 64 new items were linked to 64 parents of 900 KB, and a node of 1 GB died. It came with the fix of `feed-records-show-banned-creators-items-visible`, so no release has it.

## The cause

`NewerParents` read 64 whole parents at once, outside `ReadTurns`, counted them only afterwards, and kept those of a whole page.

## The fix

It skips unread links, which are pending whatever the parent says. It reads the other parents in turns and by bytes, and counts each as it arrives. The page ends where the parents, or what they add to the records, pass 4 MiB, and its cursor stands before the first item left out.

## The test

`NewerParentsTest.largeParentsEndThePage` and `theParentOfAnUnreadLinkIsNotRead`.

## The cost

A page whose parents lie in many shards reads them from eight shards at a time.
