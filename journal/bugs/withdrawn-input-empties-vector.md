# withdrawn-input-empties-vector

Status: fixed
Rank: 2

An input that a withdrawal kept for a classifier emptied the item's vector for good.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes.

## The cause

`RecordBuilder` emptied every group that depends on a kept input. Inputs were kept after any change of `derive`'s settings, and nothing dropped them.

## The fix

Only a group that can hide is given a kept input. Any other is derived again without it, and is served. A harmless verdict drops the inputs that were kept for it, and a change of settings keeps none. A classifier's next model keeps its own inputs while the present one hides.

## The test

Three tests of `KeptToHideTest`. Two of them were seen to fail under the earlier rules of withdrawal.

## The cost

After such a drop the classifier is asked once more.

## What remains

A vector that 0.5.0 derived from a kept input is served as it is, until the item's next edit.
