# forwarded-schema-header-loses-tombstone

Status: fixed
Rank: 2

A tombstone with forwarded schema headers deleted nothing.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

A key lost its header only beside a JSON value.

## The fix

A source without a registry ignores such headers. With one, a key that is text and does not fit its header's schema is read as text.

## The test

`SchemaRegistryTest.jsonEventIsReadThoughItCarriesAnotherRecordsHeaders`.

## The cost

None.
