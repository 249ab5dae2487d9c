# cursor-spells-hidden-words

Status: fixed
Rank: 2

Cursors gave away the words of hidden items, and of fields that the key may not read.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. A search key spelled out the titles of scheduled and taken-down items, at 26 searches a letter.

## The cause

A cursor held the rarity of each typed word and of its commonest completion in the clear, even if no hit had them.

## The fix

From level 4 on, a node with credentials encrypts `next` with AES-GCM. The key comes from the digest of the first admin key, which every node has and no reader does, so it needs no control group and outlasts a restore. Plain cursors are still read. Counting only visible items would not have helped a key with a filter.

## The test

`SecureClusterTest.cursorsAreSealedAndStillLeadOn`, which fails without the fix, and `CursorSealTest`.

## The cost

A cursor is about 40 characters longer, and is refused under other credentials.

## What remains

Scores and explanations still use rarities over all items. By reading, they show one only for a typed word that some visible hit matches, by itself, as a prefix or as a near spelling, or for a word that over a third of all items have. So a reader can test a guess that is close to a visible word, but cannot walk the table.
