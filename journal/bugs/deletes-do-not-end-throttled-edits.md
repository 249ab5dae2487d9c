# deletes-do-not-end-throttled-edits

Status: fixed
Rank: 3

Once edits were throttled for a search node's heap, deleting even nine tenths of the items did not end it. Only a restart did.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on a node of 256 MB. It followed the manual's remedy, and edits were still `throttled` 45 s later, in four of four runs.

## The cause

It came with [edits-widen-columns-past-heap](edits-widen-columns-past-heap.md). An outlier that ended kept its key, and its page's table never shrank. A checkpoint holds only the living ones, which is why a restart helped.

## The fix

A column counts each page's outliers that are deleted or edited back, and copies the table without them once they are over an eighth of its room.

## The test

`ColumnsTest.outliersThatAreDeletedOrEditedBackGiveTheirHeapBack`

## The cost

Two bytes a page, and a copy of the page for every few such changes. A page that has become a long for each item still shrinks only when it is nearly empty, and its places go to new items.
