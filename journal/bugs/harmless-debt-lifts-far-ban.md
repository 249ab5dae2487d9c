# harmless-debt-lifts-far-ban

Status: fixed
Rank: 1

Editing and then deleting a creator served the videos of her banned network.

## Who found it, and how it showed

A tester, a model that wrote none of the code, on release 0.5.0. Her table had a generated column, and her row was deleted before the connector could read it.

## The cause

Her debt counted as harmless, because she was not banned herself. It was paid with an empty value, so her delete found no link to keep.

## The fix

What the log last said of all her hiding fields, with links, bounds and inputs, is staged before her delete. An empty payment is left only for groups of which nothing but a ban outlasts a row.

## The test

`PostgresItemsTest.parentThatIsDeletedBeforeItsRowIsReadKeepsItsLastLinkToABan`.

## The cost

If the log lacks such a field, or the connector has forgotten it, by a restart or past 20,000 parents, her debt stands as a possible ban. Her items then stay hidden until she is written again.
