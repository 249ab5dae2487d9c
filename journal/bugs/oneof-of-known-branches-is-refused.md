# oneof-of-known-branches-is-refused

Status: fixed
Rank: 3

Sound Protobuf events became dead letters, if a branch of their `oneof` could hide and they had any unread field. No release had this.

## Who found it, and how it showed

A tester of fixes, a model, upgraded a node whose source worked on 0.5.0. Every edited item then left the searches.

## The cause

`cbf88c0b` left out each unset branch, so `KeyDrift` took any unread key for its new name.

## The fix

That commit is undone, which reopens [its bug](protobuf-new-branch-lifts-takedown.md). This one struck in plain use, and that one needs a new branch.

## The test

`TranslatorTest.protobufsTypesBecomeTheirPlainValues` again expects `null` beside a branch that is set.

## The cost

The reopened bug.
