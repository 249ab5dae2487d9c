# What hides an item

## The problem

"This can hide an item" was written four times. Two versions knew only `hide_when`, and some seventy lines picked one of the four. So the write rules never learned of `serve`,
and a nightly export that lacked a row published an embargoed video.

## The rule

`Configuration` answers two questions.

| Question | Answer | Methods |
|---|---|---|
| Which values can hide? | Those of `hide_when` and `serve`, and the links and inputs that lead to them | `hidingFields`, `valueCanHide` |
| Which absences hide? | Those of the owner and of `required` groups, and of what leads to one | `absenceHides` |

`outlastsItsItem` and `endsWithItsItem` say which whole values a delete keeps, for the tombstone and for all code about reused ids.

`judgedFields` is the first part of the first answer, for code that looks at one value. `hidesAt` judges a value at a time. The write rules have no clock, so they use `hidesEver`, and keep every time.
`GroupSpec.hasHideWhen` remains for the rules of earlier editions, and where that very setting is meant.

Only a stated value, the clock or an operator's yes makes a hidden item visible. `StaysHiddenTest` crosses 14 ways to hide with random runs of 14 kinds of change, at 150 seeds each.
At the end of a run it mends every other reason to hide the item, so that none can cover for the one under test, and then lifts that one. It found [dropped-bound-needs-no-yes](bugs/dropped-bound-needs-no-yes.md).

## Where the rule had to bend

- **Urgency does not go by links and inputs.** Nearly every write of a catalogue has a title and a creator, so nothing could be throttled. A time is urgent if it hides its item now or within 5 s.
- **A tombstone keeps no input of a verdict.** That would keep a deleted item's text through every erasure, and judge the next item by it. The next item's own text is judged before it is served.

So after a new life, the property test asks only that the judged content is not served, and that the item hides again as soon as it has that content.

## What a deleted item leaves

Keeping the whole group, as for `hide_when`, was rejected without a trial: a new item would show the old one's rights. `Remnants` keeps only the times and the links that hide, as a withdrawn value on the floor.
The other rules are shown the bare floor. At first only the group's own writes were, and `RemnantsTest` found that the rules of lives then took a remnant for the next item's value.
That test sends the same changes with and without `serve`, and asks for the same outcomes. It passed 60,000 seeds once, and runs 4,000.

The simulator's checker knew no such cell, and `SimulationTest` failed until it did. It now allows a remnant only after a delete, only as the link of a value that was sent, and never in a served record.
It also asks that the ban behind the link hides the next item, and refuses a remnant once a value has been acknowledged that is surely the present item's. It does not ask that a remnant is made; `StaysHiddenTest` does.

In a group that staging numbers, a time that is first written after the delete is not kept.

## Times and the index

A change of `serve` builds no index, and a record does not say whether it is due. So a record must hold a kept time even while the last change has dropped its bound, or a rollback would serve the item.
Building an index for each change of `serve` was the alternative. The manual promises that it applies at once.

## Keys

A key records what its filter meant, and a read that cannot keep to that gets 403. See [removed-source-opens-key-filter](bugs/removed-source-opens-key-filter.md) for why matching both spellings was not enough.

## Costs

The new write rules and one new mark belong to the edition of 0.6.0. No speed was measured.
