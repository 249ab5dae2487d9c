# late-unreadable-takedown-loses-to-partial-event

Status: fixed
Rank: 2

A takedown that could not be read hid nothing if a newer event, which left its field out, had overtaken it.

## Who found it, and how it showed

A tester, a model that wrote none of the code, sent short histories through a real broker in every order. The item stayed in searches, and the next replay removed the letter as overtaken.

## The cause

The letter's announcement lost by its version, though no newer version had stated the field.
A second fault lay behind it. A replay that loses still ends its hold, and the value is then served at a new version. `Omissions` took that for a new value, and forgot which fields the stored one had left out.

## The fix

Such a letter takes a hold, as one does whose version is contested. Its replay then goes through `LateStatements`. `Omissions` no longer judges a value that has lost.

## The test

Two tests of unreadable events in `UnstatedFieldsTest`.

## The cost

The item is hidden until the letter is replayed or discarded, or a newer event states the field. That is so even if the letter turns out to be harmless.
