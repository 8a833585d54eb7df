# What the fixes of cluster version 4 cost the main job

Alternating runs on 32 cores: `dev --min-part-size 1KiB`, and `bench --agents 3000 --part-size 4KiB --duration 15s`. No run had an error or a wrong answer.

| Commit | Parts per second | c72b3e0 in the same series | Ratio of the medians |
|---|---|---|---|
| eae4687 | 69,456; 65,247; 72,975 | 65,054; 83,222; 69,639 | 1.00 |
| 4caf427, with the tier lease and a token record for each part | 46,109; 53,505; 41,430 | 64,403; 54,048; 50,963 | 0.85 |
| de04ee1 | 53,682; 61,213; 58,551; 53,307 | 59,208; 69,967; 71,389; 82,572 | 0.79 |
| 965ff7d | Median 57,000 of three | Median 75,400 | 0.76 |
| a693691 | 41,165; 45,078; 57,549 | 45,494; 71,039; 50,079 | 0.90 |

Most runs lost half of their rate for some seconds, so the ratios are rough. The token records are the likely cause; they were not measured alone, and neither were large parts.
