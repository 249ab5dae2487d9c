# protobuf-new-branch-lifts-takedown

Status: fixed
Rank: 2

An event with a new branch of a Protobuf `oneof` lifted a takedown, where the same JSON was a dead letter.

## Who found it, and how it showed

A tester, a model, added the branch `appeal` beside `verdict`, and sent one for an item that was taken down. The item was served.

## The cause

Every unset field was translated as `null`, which says that it is empty on purpose. So `KeyDrift` saw nothing missing.

## The fix

A branch is left out if another of its `oneof` is set, as in Protobuf's own JSON.
Any other unset field is still `null`, since Protobuf has no other way to empty one. So is Avro's. A successor beside such a field is not noticed.

## The test

`TranslatorTest.branchIsMissingIfAnotherIsSet`.

## The cost

A branch that is meant to empty a hiding field, or all of a group's fields, must be listed under `paths.ignore`, with the event's other unread keys.
