# failing-disk-breaks-compression

Status: fixed
Rank: 3

If a node first compressed something while its disk was full or failing, it stopped itself at a later compression, even after the disk had been mended.

## Who found it, and how it showed

`freshet faults --fault failing-disk --seed 41`, before 0.5.0 was released. A backup made the first compression. The node stopped 4 s after its disk was mended, while the test had another node down, so changes took 18 s. No answer was wrong.

## The cause

Zstandard's native library is unpacked into the temporary folder at its first use. A class whose initialisation has failed stays broken in that JVM.

## The fix

A node loads the library when it starts, as it does RocksDB's. Snappy's library, which only some Kafka topics need, is still unpacked at its first use. A killed process leaves that copy behind, so not every node should make one.

## The test

`EarlyLibrariesTest`.
