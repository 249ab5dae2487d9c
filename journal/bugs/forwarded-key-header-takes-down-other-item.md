# forwarded-key-header-takes-down-other-item

Status: open
Rank: 2

Under a forwarded header, the text key `8` was read as the Avro number 28.

## Who found it, and how it showed

A tester of the fixes for encodings, a model that wrote none of them. The registry was a stand-in.

## The cause

A key that fitted its header's schema was believed, though the value showed the headers to be another record's.

## The fix

A key that reads both ways names no item, so an event that needs it is a dead letter. No other item is taken down any more, but the letter withholds nothing, so the item that it meant stays served.
A source that states the encoding of its keys would decide it.

## The test

`SchemaRegistryTest.keyThatReadsAsTextAndByAnothersHeaderNamesNoItem`.

## The cost

None.
