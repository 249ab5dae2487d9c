# lookup-reload-misses-takedowns-of-later-items

Status: fixed
Rank: 1

A lookup's reload ended a gap without asking about items that were still in a backlog.

## Who found it, and how it showed

A model that wrote none of the code, with a script against the unchanged programs and real servers.

## The cause

It asked only about the ids that staging had at that moment.

## The fix

The reload waits until the owner's sources have caught up. `LaterItems` then follows staging's notices, and asks about each later item without a value. See [the rule](../doubts-and-proofs.md).

## The test

`KafkaReloadTest.lookupBringsALostTakedownAndLiftsNone`, `KafkaReloadTest.lookupEndsTheFirstReadOfAnAgedTopicOnlyAfterTheOwnersBacklog`.

## The cost

The gap lasts while a source of the owner is behind. Each later write of an item without a value costs one lookup, until a complete import. [A later fix](later-item-is-served-until-its-lookup-answers.md) keeps such an item from being served meanwhile.
