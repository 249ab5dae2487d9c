# A small interface for connectors, and the parts of the two large ones

## The problem

A model that reviewed 0.6.0 found that a newcomer could not add a source. `Source` had grown to over 20 methods, and its `Context` hands over all of staging.
Each connector had its own checkpoints, gaps, reloads and proof of freshness, on the real clock, so the simulator reached none of it.
`kafka` had 111 classes in one package and `postgres` 72. In each, more than half formed one circle of references.

## The interface

| Option | Result |
|---|---|
| Move Kafka and PostgreSQL onto a small interface | Not built. Their events carry places, lives, partial rows and transactions, and they read staging to judge them. The interface would have been as wide as `Source`, and every mended wrong answer at risk |
| A driver on the node's loop, written with futures | Not built. It would have repeated `Sink`, the dead letters and the sweep, which all block |
| A blocking driver over those classes, with the clock passed in | Chosen |

A `Connector` has four methods and its reader one. `DrivenSource` makes a `Source` of it, and nodes find it with `ServiceLoader`. **The two built-in connectors do not use the driver.**
They share with it everything from `Sink` onwards.

The review named five messages: a row, a barrier, the two bounds of a reload, and a loss. The bounds turned out to be unnecessary.
A reload begins when the driver opens a reader without a checkpoint, and ends at that reader's first barrier. So the driver takes its fence before the connector can read anything, and no connector can get that order wrong.

One rule starts every reload: a gap that a reload would end is open, or there is no checkpoint. A loss only opens such a gap. A crash at any point therefore repeats the reload,
and a first read, a restore, a new hiding field and a recovered control group need no code of their own.

## The simulator runs blocking code

`SimulatedThread` runs the driver on a thread that takes turns with the world. It is the driver's `Clock`, and it wraps staging and the metadata so that each future is complete when the driver gets it.
The thread resumes in a task of its node's loop, so it pauses and crashes with that node. A node that is cut off keeps its driver while another starts one.
Batches run one after another there, so the simulator does not reach the overlap of `Sink`'s batches, nor that of the checkpoint with the stream.

`ConnectorSimulationTest` passes six seeds. A connector that hides its losses fails the same checks.

## The parts

Nearly every class of `kafka` took the `KafkaSource` for its settings, while that class also started them all. Separating `KafkaSettings` left seven references against the order of the parts, and each was a misplaced helper.
In `postgres` the same held for the source, the connector and the session, which now gets its readers through `Session.Parts`. `kafka` has twelve parts and `postgres` ten.
The module's three circles are gone too: `Target` moved down, and `LetterPass` and `LeftSlots` no longer name the module's outer types. `ModuleDirectionTest` refuses any new circle in the module.

The price is about 960 classes and members that became public. A program on the compiler's trees found exactly those that cross a package.

**Making a method public can change a stored format.** `Storage.isOutdated` became a getter to Jackson, and would have added `outdated` to every stored epoch.
A comparison of every class's JSON properties before and after found it, and no other stored class had changed. The method has another name now, and `EpochTest` pins the text.

## The package `execute`

The same program divided `search.query.execute` into seven parts, and made about 250 classes and members public. Only two references ran against their order: a constant, and the cosine, which is now a class of its own.

## What comes next

- Kafka's formats `values` and `announcements` are the nearest to the small interface. They would need a place in `Row`, and a checkpoint for each partition.
- The write rules still ask for a connector's name in eight classes. A driven source gets the rules of the HTTP API, since it is neither name.
- `kafka`, `postgres`, `compare` and `resolve` still read the real clock.
