# protobuf-new-branch-lifts-takedown

Status: open
Rank: 2

An event with a new branch of a Protobuf `oneof` lifts a takedown, where the same JSON is a dead letter.

## Who found it, and how it showed

A tester, a model that wrote none of the code. It added the branch `appeal` beside `verdict`, and sent one for an item that was taken down.

## The cause

Every unset field is translated as `null`, which says that it is empty on purpose. So `KeyDrift` sees nothing missing.

## The fix

`cbf88c0b` left a branch out whenever another was set, and was undone: it [refused sound events](oneof-of-known-branches-is-refused.md) of sources that work on 0.5.0.
A branch should be missing only if the mapping does not know the one that is set, and only from level 4. The translator does not see the mapping yet.

## The test

`testbed/open-bugs/connectors/protobuf-new-branch-lifts-takedown`, which is expected to fail.

## The cost

None yet.
