# binary-keys-stop-source-without-registry

Status: fixed
Rank: 3

With plain binary keys, a source stopped while the registry was down, though it knew every schema.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code.

## The cause

Each such key was looked up as a frame.

## The fix

A key of 8 or 16 bytes waits for the registry only if its event needs it.

## The test

`SchemaRegistryTest.binaryKeyThatIsNotNeededWaitsForNoRegistry`.

## The cost

The registry is still asked, so one that hangs still slows such a source.
