# Importing files

## Where the file is read

A nightly table could be uploaded and read by the cluster, or read by the command. The cluster would have to
store it, replicate it and fail its reader over, and pacing wants the flood to wait in its file anyway. So the
command reads, and the cluster keeps only a small record of each job.

That record is what makes a job resumable. It counts the rows before the first unanswered batch; a rerun reads
past them without sending. Seeking would be faster, but does not work for gzip or for quoted line breaks, and
reading is many times faster than loading. A job's name is a hash of its flags and of its files' sizes and
times, so a changed file can never be resumed in the middle. The price is that a job does not go on by itself
when the importing machine dies.

`freshet bench-intake FILE…` on 3 million rows of id and score, one reader, on a fully loaded machine:

| Format | Rows a second |
|---|---|
| CSV | 690,000 |
| JSON Lines | 1,610,000 |
| Parquet | 3,400,000 |

The target was 200,000. We had expected JSON to be the slowest. CSV is, probably because each number is tried
under both decimal marks. The whole command, with encoding, HTTP and reading the answers, took 31 s of CPU for the
CSV file, or about 96,000 rows for each second of one core, spread over several threads.

## Never guess

A row replaces its whole group, so a misread is not a wrong cell in a report: it is served, at a version that the
right value can no longer beat. Hence three rules.

- A value with two readings (`1,234`, `01/02/2026`) takes the one that the file's other values prove. If they prove
  none, the import stops and names the flag. Reporting such rows as bad and going on would load half a file.
- A spare column that is a near miss of an absent field stops the import, since the field would be erased.
- Text is decoded once, as its byte-order mark or `--encoding` says. Undecodable bytes become U+FFFF, so that the
  row that has them can be named; the JDK's strict decoder fails a whole buffer ahead of the parser.

## What checking found

Three sample files were saved again in 171 ways (delimiters, encodings, title rows, date and number spellings), and
each was imported into a cluster and read back.

| Finding | Fix |
|---|---|
| A spreadsheet's totals row became an item called `Total`. This was the only silent misread | A last row with such an id is reported as bad |
| An empty JSON Lines file, as a failed export leaves, was a success | Refused |
| A JSON array gave one error a line, none of which named the cause | Refused at once, with the command that converts it |

Parquet files written by Apache Arrow found two more. The reader hands out an unsigned integer's bits as a signed
one, so 4,000,000,000 views arrived as −294,967,296, silently. And a dataframe's NaN for a missing number made its row
bad, where the same table saved as CSV loaded.

Left as clear refusals: a spreadsheet's serial dates (which have two epochs), full-width digits, and Brotli, whose
native library is one more download for each platform.

## Parquet against other writers

Nine files from pyarrow and DuckDB covered both page versions, four compressions, dictionary, delta and byte-split
encodings, INT96 and both forms of decimals. Of their 27,000 rows, every third was compared with the served record, and all matched. A
changed byte under a page checksum and a cut file were refused. A row group without rows made the reader fail if the file had a
list column, so an empty part file stopped its whole folder. Such groups are now left out.
