# unreadable-link-change-leaves-item-served

Status: open
Rank: 2

If an event that moves an item to a banned parent is a dead letter, the item stays in searches until the letter is replayed.

## Who found it, and how it showed

A tester, a model that wrote none of the code, sent a Kafka event with a new link, and with text in a number's place. The item was served, with both groups pending. An item that had no link before was hidden.

## The cause

While the group with the link owes a version, the former parent decides whether the item is hidden. That keeps an item from vanishing at each announcement, and the manual says so. A dead letter that names its version makes the same debt, but nothing pays it soon.

## The fix

None has been tried. Such a letter could take a hold, as one without a version does.

## The test

`testbed/open-bugs/connectors/unreadable-link-change-leaves-item-served`, which is expected to fail.

## The cost

None yet.
