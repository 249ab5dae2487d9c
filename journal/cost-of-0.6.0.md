# What the fixes of 0.6.0 cost

Release 0.5.0 (`9b907c4a`) and the newer build took turns, three times each, on a machine of 32 cores that ran nothing else. Nothing was tuned.
A turn ran four clusters side by side, on eight cores each and one disk, with `FRESHET_REHEARSE=0` and each version's own `bench --verify 20000`.
Three of them had `--warm-up 60 --seconds 45`. The fourth loaded a million items, and was then measured for 5 s with no warm-up. Every run passed its checks.

## At `34df1c4d`

The host kept the cores waiting for 7, 2 and 8 s in the turns of 0.5.0, and for 7, 1 and 24 s in the others, of about 3,600 CPU seconds.
The newer build's third turn took 365 s, where all others took about 180 s. Which of its four runs took that long is not known.

| `bench` with | | `34df1c4d` | 0.5.0 | Ratio of the medians |
|---|---|---|---|---|
| `--bulk` | Bulk rows a second | 108,600; 105,500; 94,700 | 164,200; 168,100; 202,500 | 0.63 |
| | Freshness of the worst source, p99 in ms | 160; 158; 224 | 179; 165; 167 | 0.96 |
| | Query p99 in ms | 45; 43; 51 | 48; 51; 45 | 0.93 |
| `--rate max --queries 0` | Changes a second | 116,500; 124,700; 99,600 | 159,200; 162,900; 153,200 | 0.73 |
| | CPU a change in µs | 48.7; 44.8; 56.5 | 36.9; 35.7; 37.9 | 1.32 |
| `--rate 0 --queries max` | Searches a second | 8,090; 7,990; 7,890 | 8,240; 8,170; 8,270 | 0.97 |
| `--items 1000000` | Items loaded a second | 10,660; 11,930; 7,500 | 11,290; 12,040; 10,970 | 0.94 |
| | Acknowledgement p99 in the next 5 s, in ms | 4,923; 4,106; 3,604 | 285; 442; 229 | 14 |
| | Queries that failed in those 5 s, of 500 | 228; 322; 334 | 282; 185; 245 | 1.3 |

In the 5 s after the load, freshness reached 4.1 to 7.6 s in both. The newer one also holds writes back then. Why was not traced, and neither was the CPU of a change.

## At `0c1a4c68`

[The manual](figures-0.6.0.md#against-release-050) has these runs. Bulk rows came to 0.60 of 0.5.0's, changes to 0.78, searches to 0.99 and the first load to 0.89.
Just after the load, acknowledgements had a p99 of 1.9, 2.1 and 1.4 s, against 0.9, 0.5 and 0.5 s. No turn took over 191 s.
