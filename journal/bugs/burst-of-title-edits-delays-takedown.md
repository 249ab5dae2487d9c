# burst-of-title-edits-delays-takedown

Status: open
Rank: 3

After a burst of title edits, a taken-down item is served for up to ten seconds.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

A node of two cores acknowledged 40,000 edits of items with long descriptions within a second.

## The cause

The gates of live writes are only open or shut, and an entry is filled to 1 MiB however small the window is. This comes from reading the code.

## What remains

No fix was tried. The next step is to give `Admission.take` the window's remaining room, and to charge a change of text by the item's text.
