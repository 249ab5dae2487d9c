# later-item-is-served-until-its-lookup-answers

Status: fixed
Rank: 1

After a lookup had made up for a gap, a new item was served until the lookup was asked about it.

## Who found it, and how it showed

The model that made the first fix named it as what remained.

## The cause

`LaterItems` asked only after the item was staged.

## The fix

The item's write first asks the lookup, and stages any value (`UnaskedItems`). Without an answer it first withholds the group, which the resolver then settles.
Always withholding was weighed and not built: a search with the write's token would have lacked the item.

## The test

`KafkaReloadTest.itemThatComesAfterALookupsReloadIsNotServedUnasked`.

## The cost

Until a complete import, each write of the owner costs a read, and each new item two lookups. While the lookup is down, a new item of a parent without a row hides that parent's other items too.
Before `upgrade finish`, and for a link that a child holds, the item is still asked about only once it is staged.
