# partial-fails-with-vector-id

Status: fixed
Rank: 3

A search with `partial` failed with 503 if `vector.id` named an item of the missing shard.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

The read of that vector was never partial.

## The fix

It is, and the page names the shard that could not give the vector.

## The test

`ReadPathTest.aPartialAnswerDoesWithoutTheVectorOfALostShardsItem`.

## The cost

None.
