# node-hangs-while-loading-classes

Status: fixed
Rank: 2

A node of two cores could stop for good in its first seconds, while its process lived on.

## Who found it, and how it showed

The model that added the fault `connection-flood`, once in about 30 starts of a node. Four seconds into its rehearsal a node fell silent, and stayed so for the two minutes until the run ended.
Its log showed an HTTP thread that was loading a class, and waited all that time for a lock of the JDK's `Cleaner`, which is only ever held for an instant.

## The cause

No dump of the other threads was taken, so this is inferred. But a program of 20 lines hangs in just this way on JDK 25.0.3, every time.

A free lock is offered to one waiting thread. If that is a virtual thread, it needs a carrier, and a node had one for each core. A virtual thread that waits for a class keeps its carrier.
So two that wait for the class which the HTTP thread is loading leave none, and nobody takes the free lock.

## The fix

A node has up to 64 carriers. They are made only when they are needed.

## The test

`CarriersTest` runs that program with a node's options. It hangs without the fix.

## The cost

More than 64 virtual threads that wait for classes at once could still hang a node. More of the connectors' threads may now run at the same time than there are cores.
