# protobuf-new-branch-lifts-takedown

Status: fixed
Rank: 2

An event with a new branch of a Protobuf `oneof` lifts a takedown, where the same JSON is a dead letter.

## Who found it, and how it showed

A tester, a model that wrote none of the code. It added the branch `appeal` beside `verdict`, and sent one for an item that was taken down.

## The cause

Every unset field is translated as `null`, which says that it is empty on purpose. So `KeyDrift` sees nothing missing.

## The fix

An earlier fix left out every unset branch, and was undone since it [refused sound events](oneof-of-known-branches-is-refused.md).
Now an unset field states nothing, so it lifts nothing. `BinaryEvent` also refuses an event whose set branch no path reads, if another branch of that `oneof` can hide. Other unread fields do not matter.

## The test

`UnreadEventsTest.unknownBranchOfAOneofWithholdsItsItemAndAKnownOneDoesNot`.

## The cost

A harmless branch that nothing reads must be listed in `paths.ignore`, as the same key must in JSON.
