# unreadable-link-change-leaves-item-served

Status: fixed
Rank: 2

If an event that moved an item to a banned parent was a dead letter, the item stayed in searches until the letter was replayed.

## Who found it, and how it showed

A tester, a model that wrote none of the code, sent a Kafka event with a new link, and with text in a number's place. The item was served, with both groups pending. An item that had no link before was hidden.

## The cause

While the group with the link owes a version, the former parent decides whether the item is hidden. That keeps an item from vanishing at each announcement, and the manual says so. A dead letter that names its version makes the same debt, but nothing pays it soon.

The same held for a group with `hide_when` and `serve_stale`, on an item or on a parent.

## The fix

A letter takes a hold wherever a mere debt would leave the verdict to the stored value, unless the group has a lookup that pays the debt. A parent's hold hides its items too.
A replay that can read only the version puts the hold on that version, and one that finds a higher version stored removes the letter.

Two other ways were weighed. To hide an item whenever such a group is owed would make it vanish at each announcement. A mark on the debt would let a resend of the same version end it, but needs a new format and a new kind of change.

## The test

`UnreadLinksTest`.

## The cost

In those groups, a mended resend at the letter's own version is stored, but is served only once the letter is discarded or a higher version arrives.
