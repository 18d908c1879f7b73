# Inlining less

## Problem

The optimizing compiler took up to half a core of a leader for minutes, and two cores at a first failover. The plan was to try *more*
inlining, so that escape analysis would remove some of a leader's 12 KB of allocation per transaction. In a first trial on three overloaded
cores, that setting did worst (22 and 41% within 1 s), the default was next (64 and 74%), and a control with less inlining did best (86 and 99.8%).
The parallel collector had 58 and 65%.

## Measurement

Three one-loop nodes and the generator on one four-core guest, at 18,000/s with a fixed period of 4 ms, 15 s after a ramp of 55 s. The settings
took turns on four guests.

| `InlineSmallCode`, `FreqInlineSize` | the compiler's CPU seconds | CPU µs per transaction |
| --- | --- | --- |
| 2,500 and 325, the JVM's defaults | 63, 64, 66, 70, 80 | 98, 100, 115; 152 and 200 in two overloaded runs |
| **1,000 and 150** | 29, 30, 34, 34, 38, 43 | 88, 90, 94, 98, 99, 105 |
| 500 and 100 | 22, 24, 25, 25, 26 | 93, 103, 108, 114, 115 |

The middle setting halves the compiler's work at no cost that these runs could show.
