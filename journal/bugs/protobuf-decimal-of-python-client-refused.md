# protobuf-decimal-of-python-client-refused

Status: fixed
Rank: 3

A schema that imports Confluent's decimal as its Python client names it could not be read.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

Only one spelling of the folder was known.

## The fix

Both are. Confluent's `variant.proto`, and a file that holds only a public import, are still refused.

## The test

`TranslatorTest.decimalIsKnownByBothNamesOfItsFile`.

## The cost

None.
