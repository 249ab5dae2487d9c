# facet-on-many-keywords-kills-node

Status: fixed
Rank: 1

One facet or sort on a keyword field with many distinct values ran a node out of heap.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

450,000 URLs of 1,000 bytes, and one facet, killed a node of 512 MB.

## The cause

`KeywordTable` copied every value to the heap, and nothing counted it.

## The fix

A search first claims the table's size, which is measured once for each segment, from a fifth of the heap. Without room, `KeywordWalk`
counts by walking all segments' values in step, and a sort reads the records. Both give the same answer.

## The test

`SearchMemoryTest.aFacetAndASortWhoseTableHasNoRoomAreTheSameWithoutIt`.

## The cost

Facets and sorts on such a field are slower. The first one after a merge walks the new segment's values once.
