# The figures of 0.6.0, as they were printed

[Performance](../docs/performance.md) has the tables. This file has every run, and what went wrong in taking them.
*Old* is 0.5.0 (`994fd73c`). Each benchmark had a fresh virtual machine with 32 AMD EPYC cores, 128 GiB and Linux 6.18. Both builds had the new load tool.
Parts ran side by side, each on its own cores and in its own network namespace. They shared the disk and the caches. In `plain` and `warm`, one `versus` command had `--torpor` for each build.

## The first benchmark: `d3b0bae6`

Three rounds. Each had a turn for the old build, one for the new, and `five` alone on all cores.

| Cores | The old build's turn | The new build's turn |
|---|---|---|
| 0 to 10 | `apps --loads waking,settled,hot --services 20000 --cores 8 --window-ms 3000` | The same, which never finished deploying |
| 11 to 27 | The loads beside workerd, which never finished deploying; `plain` for both builds | `versus examples/hello/hello.wasm --cores 8` for both builds |
| 28 and 29 | `frameworks`, with the new build | `python` |
| 30 and 31 | `apps` | `apps` |

**What went wrong.**

- The new build's 12,000 apps were not deployed within the 600 s that we allowed. The old build's took 359 s, 2,964 s of CPU and 25.5 GiB. Both shared the machine with builds and with `dormant`. So the new build has no figures for the loads here. We did not trace why it is slower.
- `wasmtime-cli` 48.0.12 could not be installed, as two of its crates were not to be had. `versus` stopped there.
- In the old build's first turn, the machine's cores waited 364 s for their host. In no other turn did they wait over 26 s.
- The old build's turns kept twice as many cores busy as the new build's, because of the first failure. That may flatter the new build in `apps`. The Rust app, whose engine is the same, took 0.82 times the warm CPU.

### The loads, old build, full size

```text
waking: 133 calls/s a core, wake p99 250.2 ms, 0.01% refused, 5.4 GiB; settled: 215, 92.6 ms, 0.00%, 5.4 GiB, not steady; hot: 523, 2.1 GiB
waking: 169 calls/s a core, wake p99 99.1 ms, 0.00% refused, 5.5 GiB; settled: 235, 326.8 ms, 0.80%, 5.3 GiB; hot: 500, 2.1 GiB
waking: 154 calls/s a core, wake p99 93.1 ms, 0.00% refused, 5.2 GiB; settled: 232, 280.4 ms, 0.06%, 5.3 GiB; hot: 513, 2.1 GiB
```

### `apps`, `frameworks` and `python`

Each group has a run's ms for a cold call, its CPU, a second call's CPU, other routes and warm CPU. Torpor's go on with a deploy's CPU and MB of disk, and CPython's with its start's CPU and MB of memory.

```text
old orders 8.52 6.96 5.08 5.04 2.55 46 0.79 | 3.76 3.86 3.66 3.16 1.58 46 0.79 | 4.76 4.63 3.69 3.73 1.69 43 0.79
old shop 17.82 15.78 13.95 2.73 13.78 36 0.23 | 8.99 9.56 8.16 1.19 9.82 27 0.26 | 10.22 11.51 8.60 2.04 10.96 27 0.23
old helpdesk 21.76 21.31 16.71 23.06 2.50 276 11.40 | 16.16 16.54 13.30 16.53 1.27 236 11.34 | 18.29 17.91 13.80 20.07 1.77 270 11.40
old login 2.56 1.97 1.19 1.67 0.88 39 0.21 | 1.62 1.42 0.82 0.96 0.57 28 0.21 | 1.68 1.45 0.85 1.00 0.65 36 0.21
old rates 8.12 6.06 0.49 1.94 0.31 2750 0.79 | 6.44 5.52 0.44 0.85 0.27 2063 0.79 | 8.53 7.35 0.57 0.97 0.28 2252 0.79
old receipts 17.17 14.47 12.50 14.61 2.19 174 6.81 | 11.54 10.67 8.85 11.04 1.79 124 6.80 | 13.03 11.61 9.73 11.95 1.81 131 6.80
old wiki 12.27 10.96 10.32 3.73 8.56 41 0.57 | 8.00 7.98 7.01 3.03 5.81 29 0.57 | 8.74 8.43 10.31 2.78 10.26 26 0.57
old graph 9.74 9.12 8.02 8.32 6.90 41 0.74 | 5.77 5.82 5.12 5.45 3.60 29 0.74 | 9.29 9.02 6.69 8.07 4.50 28 0.74

new orders 2.55 2.68 2.13 2.14 0.80 71 0.90 | 2.91 3.06 2.76 2.46 0.95 74 0.90 | 2.55 2.70 2.53 2.60 0.79 80 0.90
new shop 5.38 5.38 6.10 0.98 4.47 57 0.29 | 5.90 6.18 5.36 1.17 4.57 61 0.30 | 5.16 5.02 4.72 1.02 4.68 66 0.29
new helpdesk 1.77 1.85 1.10 1.14 0.80 251 0.26 | 2.26 2.15 1.31 1.23 0.80 268 0.25 | 2.36 2.35 1.27 1.24 0.78 267 0.26
new login 1.75 1.67 1.06 0.99 0.52 72 0.23 | 1.86 1.85 0.97 0.95 0.52 68 0.23 | 1.90 1.68 1.06 1.03 0.47 70 0.23
new rates 6.01 5.30 0.39 0.66 0.24 1971 0.79 | 7.22 6.60 0.37 0.68 0.23 1884 0.79 | 6.27 5.47 0.43 0.63 0.22 2034 0.79
new receipts 1.61 1.65 0.98 0.82 0.70 206 0.13 | 1.76 1.79 1.02 0.80 0.71 224 0.13 | 2.73 2.71 1.45 1.02 0.75 219 0.13
new wiki 4.61 4.48 4.06 2.06 3.03 72 0.54 | 4.59 4.47 4.25 2.11 3.24 76 0.54 | 5.66 5.65 4.89 2.60 3.38 76 0.54
new graph 4.47 4.54 3.68 5.17 2.34 64 0.73 | 4.50 4.70 4.13 4.07 2.41 94 0.73 | 6.20 5.69 4.70 6.11 2.46 62 0.73

workerd orders 25.74 27.41 0.91 0.90 0.40 | 25.47 26.19 1.12 0.86 0.40 | 25.57 26.24 0.95 0.91 0.44
workerd shop 12.15 12.06 1.59 0.64 0.43 | 12.42 12.39 1.64 0.69 0.46 | 13.15 13.21 1.74 0.65 0.48
workerd login 7.76 7.91 0.50 1.04 0.31 | 8.27 8.18 0.52 1.03 0.33 | 9.83 9.68 0.55 1.13 0.38
workerd wiki 29.78 29.74 2.98 1.16 0.52 | 32.17 31.85 3.28 1.24 0.47 | 32.55 35.01 3.48 2.02 0.52
workerd graph 27.64 27.37 2.78 2.80 0.49 | 28.14 28.32 2.74 2.91 0.58 | 29.30 29.44 2.97 3.02 0.53

new astro 6.51 5.92 4.94 5.48 1.88 111 1.65 | 4.57 4.84 4.66 4.48 1.72 111 1.65 | 5.14 5.00 4.75 6.78 1.36 100 1.65
new express 7.69 6.85 5.93 7.52 1.37 135 3.06 | 6.75 6.16 5.47 6.57 1.13 131 3.06 | 7.29 6.38 6.63 8.65 1.13 120 3.06
new nextjs 77.25 75.23 69.01 72.25 62.19 369 6.80 | 95.37 85.56 57.25 58.33 50.72 373 6.80 | 66.29 70.63 55.50 56.33 51.29 333 6.80
new nuxt 13.44 12.18 11.91 14.19 6.39 100 1.50 | 12.90 12.61 10.84 11.61 5.04 97 1.50 | 15.54 14.95 12.09 13.13 5.21 104 1.50
new react-router 31.20 30.54 29.72 31.45 26.20 88 1.27 | 24.92 25.05 23.55 25.08 23.36 81 1.27 | 30.99 28.94 26.82 29.96 28.40 101 1.27
new sveltekit 15.06 12.26 11.70 14.04 6.60 88 0.93 | 12.78 12.00 13.30 10.47 4.16 83 0.94 | 11.21 10.61 10.73 13.33 4.61 82 0.94
new tanstack 14.49 12.04 11.92 14.87 5.34 104 2.01 | 10.84 9.87 10.27 10.41 4.19 119 2.01 | 10.40 9.85 9.41 11.96 4.04 113 2.01

workerd astro 48.11 48.65 1.48 2.41 0.75 | 35.88 38.46 1.26 2.07 0.59 | 36.38 37.33 1.45 2.44 0.58
workerd express 103.99 102.62 2.34 2.63 0.65 | 73.43 75.08 2.25 2.55 0.57 | 110.54 104.95 1.87 2.10 0.56
workerd nextjs 326.94 322.91 22.40 23.01 8.29 | 226.29 229.04 18.34 14.43 6.58 | 245.84 262.72 23.38 18.42 7.09
workerd nuxt 80.93 79.40 5.31 5.76 1.55 | 53.56 53.41 3.90 4.39 1.05 | 59.08 59.19 4.18 4.47 1.08
workerd react-router 81.63 83.23 12.01 16.40 3.88 | 58.99 60.15 9.11 12.10 2.22 | 60.79 61.61 8.66 12.22 2.33
workerd sveltekit 48.31 47.94 4.31 4.55 1.10 | 37.01 37.64 3.05 3.00 0.80 | 38.19 40.19 2.91 2.94 0.80
workerd tanstack 74.86 73.03 4.23 5.03 1.35 | 51.79 51.58 3.40 3.29 0.97 | 50.81 50.46 2.82 3.01 0.94

new django 6.55 8.26 5.63 11.37 3.48 456 1.36 | 6.98 9.17 5.97 11.74 3.02 438 1.36 | 7.08 9.06 7.34 11.15 3.71 410 1.36
new fastapi 3.40 6.06 2.88 4.51 1.14 302 1.13 | 3.80 6.76 2.97 4.49 1.26 278 1.13 | 3.60 6.03 2.90 4.71 1.21 296 1.13
cpython django 6.32 6.22 2.25 1.47 1.43 379 60 | 9.16 9.22 4.18 1.41 1.46 440 61 | 7.08 7.07 2.38 1.12 1.39 295 61
cpython fastapi 1.71 1.62 1.26 0.86 0.36 436 55 | 2.24 2.26 1.20 1.03 0.43 609 55 | 1.57 1.48 1.17 0.78 0.38 374 55
```

The frameworks were Astro 7.5.8, Express 5.3.0, Next.js 16.5.3, Nuxt 4.8.0, React Router 7.18.7, SvelteKit 3.7.1 and TanStack Start 1.171.0, built by [their recipes](../docs/frameworks.md#recipes) with no warm-up. Their apps are not in the repository.
Astro, Nuxt and TanStack Start rendered a list of 50 items, Express answered with JSON, and the others rendered a small shop's first page.

### A plain call

Thousands of calls a second, and µs of CPU for each. On two cores the builds took turns eight times in each run. The median of the 24 pairs is 1.12 times the CPU, and the new build took more in 19. It always ran second.

```text
old 19.7/69.3 17.2/75.7 19.0/70.4 18.6/76.3 21.8/70.1 19.6/72.1 12.0/93.0 18.1/74.2
new 16.7/78.2 12.1/90.8 18.3/76.5 16.6/81.7 16.5/82.0 15.1/82.3 10.7/94.3 11.8/92.2
old 28.9/56.9 32.0/55.0 28.7/58.6 25.3/65.1 28.1/64.5 36.0/44.9 33.8/50.1 32.1/52.8
new 27.8/56.4 23.6/71.5 25.1/68.3 22.1/74.4 25.7/58.3 32.0/49.2 29.0/57.1 29.1/57.7
old 30.3/55.5 27.9/61.0 29.4/58.8 29.8/60.1 28.3/61.1 29.3/57.6 32.2/51.5 26.3/66.1
new 27.7/63.5 27.6/60.8 25.8/65.1 29.6/59.2 24.0/66.4 25.1/68.3 29.6/60.1 25.4/63.1

8 cores, old 99.6/72.9 112.0/66.8 112.7/65.9
8 cores, new 88.1/79.0 97.6/74.1 97.4/75.0
```

### `five`

The baseline is `a96de09`, with its own load tool. Times are the p50, p99, p99.9 and maximum in ms. Every call succeeded, and every promise held.

```text
baseline wake 4.619 56.017 93.494 93.494; warm 1.717 54.814 61.621 86.088; keyed 43.295 61.777 85.357 93.494; 900 calls/s a core
baseline wake 5.195 64.706 76.735 76.735; warm 1.856 58.332 67.820 99.449; keyed 47.350 68.022 76.638 99.449; 870
baseline wake 4.582 54.955 102.098 102.098; warm 1.714 54.180 61.568 121.156; keyed 43.485 61.804 88.947 121.156; 909
old wake 2.960 11.539 22.401 22.401; warm 1.447 5.639 9.675 40.618; keyed 3.674 7.775 11.120 40.618; 1209; 821 µs
old wake 2.957 10.720 23.628 23.628; warm 1.456 5.778 9.702 34.304; keyed 3.723 7.927 10.955 29.900; 1199; 828 µs
old wake 2.884 16.478 23.112 23.112; warm 1.377 5.722 11.228 33.219; keyed 3.594 8.532 14.788 23.175; 1229; 809 µs
new wake 2.889 14.437 26.413 26.413; warm 1.406 5.485 9.308 24.192; keyed 3.529 7.613 12.853 18.637; 1227; 810 µs
new wake 3.163 17.487 33.142 33.142; warm 1.511 6.051 12.132 38.802; keyed 3.931 8.611 20.498 30.210; 1145; 867 µs
new wake 3.262 17.625 39.282 39.282; warm 1.658 7.181 14.915 40.950; keyed 4.345 10.900 20.991 24.916; 1110; 895 µs
```

### `dormant`

All six ran at once, in pairs on eight cores, beside builds and deploys. So only their sizes count. The first new run imported 1,178 services a second.

| Run | MiB with 1,000, 10,000 and 100,000 | MiB of disk with 100,000 | Bytes a service: restarted | Just imported | 20 s later |
|---|---|---|---|---|---|
| Old | 209, 216, 241 | 506 | 342.1 | 2,420.5 | 1,696.7 |
| Old | 209, 217, 244 | 508 | 369.0 | 2,243.6 | 1,634.3 |
| Old | 209, 216, 242 | 510 | 349.8 | 2,670.7 | 1,990.1 |
| New | 217, 222, 235 | 501 | 190.8 | 3,502.4 | 1,519.1 |
| New | 217, 222, 232 | 510 | 154.8 | 4,121.3 | 1,666.3 |
| New | 217, 222, 236 | 505 | 201.5 | 4,116.0 | 1,578.0 |

## The second benchmark: `97296234`

The loads had half the size, as `scripts/figures` now has them. The parts ran in this order, and those in one row ran side by side.

| Runs | Parts, with their cores |
|---|---|
| 1 | The deploys for the loads, beside `waiting` (8 to 31) and the build of `wasmtime` 48.0.8 |
| 3, in turn with the next row | The old build's `mix` without `hot` (0 to 5); `workerd` (6 to 11); the old `busy` (12 to 19); `overload`, old and then new (20 to 31) |
| 3 | The new `mix` (0 to 5); `pushpin`, then `plain` (6 to 11); the new `busy` (12 to 19); `noisy` (20 to 31) |
| 3 | `sick10` (14 to 23) and `sick5` (24 to 31), then `warm` (14 to 31). One run of `backup` (0 to 13) went on throughout. |
| 1 or 2 | `jobs`, `publish`, `backlog`, `wake`, `idle` and `background`, each alone |

**What went wrong.**

- `waiting` did not end within the 500 s that we allowed, nor `backup` within 490 s. The load tool prints its figures only at its end, so we have none, and do not know how far they got.
- No time was left for `storm`, for 100,000 JavaScript services, or for third runs of the last row.
- In the third round, the machine's cores waited 116 s for their host in the old build's turn and 67 s in the new one's. They waited 59 s in `idle`, and at most 9 s in any other run.

**What failed.** None of this is traced.

- At ten times its capacity with trivial guests, the new build answered calls late in two runs of three. The checker counted 6,515 and 63,048 as broken promises. The old build had none.
- `busy` had 28 late answers with the hop in the new build's third run.
- `idle` held its connections, and then failed its check of each with "the connection has ended". We do not know how many had ended, or who closed them.

### The loads

```text
old deployed 6000 apps and 4000 stand-ins in 188s, with 1547s of CPU and 12.8 GiB of disk
new deployed 6000 apps and 4000 stand-ins in 370s, with 1950s of CPU and 2.7 GiB of disk
```

Each group has calls a second for each core, ms of CPU a call, the wakes' p50 and p99 in ms, the share that was refused, and GiB.

```text
old waking: 183 5.27 11.5 246.1 0% 2.4 | 165 5.89 10.5 545.5 0.23% 2.4 | 140 6.77 10.2 99.1 0% 2.5
new waking: 519 1.85 6.7 276.5 0.38% 8.3 | 477 2.01 5.1 52.1 0% 8.3 | 390 2.36 5.3 42.2 0% 8.4
old settled: 241 4.12 13.2 741.2 1.40% 2.4 | 230 4.31 8.9 145.2 0% 2.4 | 199 4.95 11.3 245.6 0% 2.3
new settled: 744 1.33 4.9 59.7 0% 7.8 | 709 1.39 4.6 22.7 0% 7.9 | 590 1.66 4.5 33.7 0% 7.7, not steady
new hot: 832 1.20 - - - 1.9 | 691 1.44 - - - 1.9 | 920 1.08 - - - 1.8
new waking JavaScript: 528 1.83 5.6 78.1 0% 7.9 | 453 2.11 6.0 63.0 0% 7.8 | 370 2.50 7.5 70.0 0% 7.8
workerd, keeping 3100 of 3850: 841 1.17 79.8 391.8 0% 13.3 | 791 1.24 75.9 1393.5 0% 13.2 | 769 1.28 126.0 1172.5 0% 13.6
```

### `plain` and `warm`

Thousands of calls a second, and µs of CPU for each. `serve` is `wasmtime serve` with fresh instances, with and without its scan of pages. The median of the 24 pairs of `plain` is 1.055 times the CPU, and the new build took more in 17. The two builds' own medians are equal, at 56 µs.

```text
old 35.6/47.0 34.3/47.4 25.4/65.7 33.2/51.0 37.6/43.5 35.6/46.8 37.0/43.9 39.8/42.2
new 32.1/49.4 34.6/46.5 30.5/54.7 32.4/48.3 33.4/48.6 28.9/56.2 35.5/44.7 35.2/45.6
old 30.1/58.0 30.2/56.1 28.8/57.8 30.9/58.8 30.6/54.7 33.6/50.1 33.3/50.6 34.4/48.9
new 25.4/64.4 32.5/49.8 25.2/63.3 24.0/64.1 28.4/57.3 30.2/52.2 30.3/53.6 29.4/56.1
old 21.0/74.7 20.9/73.6 29.4/57.3 27.4/62.1 27.6/64.6 25.9/65.7 24.7/68.3 30.3/56.4
new 23.1/70.0 23.3/69.4 23.5/69.1 25.5/63.2 19.1/80.6 20.7/74.4 31.6/55.1 24.8/62.8

hello, 2 cores: old 28.6/57.3 new 27.1/58.6 serve 15.8/126.3 13.7/145.5 reused 34.7/57.4
hello, 2 cores: old 30.7/50.8 new 31.6/52.2 serve 14.1/141.1 13.1/152.3 reused 35.9/55.4
hello, 2 cores: old 24.3/68.0 new 31.1/51.5 serve 14.6/136.9 14.7/135.8 reused 44.5/44.3
hello, 8 cores: old 102.2/71.7 new 95.9/76.1 serve 54.5/144.9 48.3/164.9 reused 143.9/53.7
hello, 8 cores: old 106.1/69.3 new 92.6/78.1 serve 53.7/148.1 46.0/172.0 reused 150.3/51.9
hello, 8 cores: old 103.1/68.8 new 108.7/67.1 serve 57.1/138.5 49.7/159.9 reused 149.7/51.0
axum, 2 cores: old 26.6/72.5 new 24.3/78.7 serve 12.2/162.6 9.3/214.8 reused 22.3/89.2
axum, 2 cores: old 23.7/79.6 new 18.3/100.8 serve 10.5/190.9 10.1/199.1 reused 22.7/87.5
axum, 2 cores: old 25.6/76.2 new 27.5/69.6 serve 10.5/190.1 11.0/181.2 reused 19.4/102.9
axum, 8 cores: old 82.5/90.6 new 67.9/112.1 serve 43.8/180.9 41.2/194.1 reused 90.6/87.3
axum, 8 cores: old 71.5/105.3 new 61.6/124.9 serve 41.3/192.5 37.7/211.2 reused 85.5/92.7
axum, 8 cores: old 72.2/104.0 new 85.5/88.9 serve 43.3/183.6 38.7/205.8 reused 94.3/82.3
```

### `wake`

The capacity, and the wakes' p50, p99 and p99.9 in ms at each share of it. Every wake succeeded.

```text
old 139065/s; 70%: 0.97 2.3 13.3; 35%: 1.25 2.7 3.6; 1%: 0.82 2.3 3.7
new 98299/s; 70%: 1.29 3.6 5.7; 35%: 1.16 2.7 4.9; 1%: 0.79 3.8 25.6
old 110934/s; 70%: 1.46 3.4 9.4; 35%: 1.45 3.6 22.9; 1%: 0.91 4.4 33.2
new 95526/s; 70%: 1.43 3.6 8.8; 35%: 1.78 4.1 6.2; 1%: 0.99 3.6 21.9
```

### `busy`

Wakes' p50/p99 in ms. By the map there were 17,503 calls, and with the hop 35,042, whose p99 was always infinite.

| Build | Busy: the floor, with no hop and one | By the map, and µs a call | The hop at twice the rate: failed, p50 | Weak: the floor | By the map, and µs a call |
|---|---|---|---|---|---|
| Old | 1.6/24, 5.4/49 | 5.8/61, 880 | 8,875, 73 | 1.6/56, 5.5/128 | 6.0/167, 893 |
| New | 1.6/25, 5.0/56 | 5.5/43, 919 | 4,883, 97 | 1.6/42, 4.9/106 | 5.0/67, 895 |
| Old | 1.6/25, 5.8/55 | 5.9/59, 909 | 14,581, 81 | 1.6/60, 5.0/130 | 5.5/129, 838 |
| New | 1.6/21, 5.0/60 | 6.3/49, 958 | 10,589, 150 | 1.6/59, 5.2/104 | 5.4/83, 972 |
| Old | 1.6/23, 10.7/63 | 8.3/75, 975 | 21,861, 93 | 2.4/94, 14.2/153 | 12.1/∞ with 200 failed, 1,021 |
| New | 1.6/22, 7.1/59 | 12.2/192, 1,118 | 19,152, 157 | 1.6/82, 10.5/167 | 9.0/121, 1,083 |

### `overload`

Each group has the capacity, the worst second's share of the best, the successes' p99 with and without the first second, the refusals' p50/p99, late answers, and the seconds until service was normal.

```text
old 1 ms, 3 times: 1462 96% 90,85 1/82 0 2.5 | 1402 93% 90,87 1/79 0 0.25 | 1442 97% 92,88 1/74 0 4
new 1 ms, 3 times: 1562 96% 373,60 1/64 0 2.25 | 1514 92% 400,62 1/64 0 2.25 | 1420 97% 401,61 1/65 0 2.75
old 1 ms, 10 times: 1462 93% 91,89 1/46 0 3.75 | 1402 93% 89,88 1/30 0 3.75 | 1442 87% 93,92 1/28 0 4
new 1 ms, 10 times: 1562 96% 450,61 1/62 0 0.25 | 1514 97% 454,62 1/63 0 0.25 | 1420 97% 448,62 1/63 0 3.75
old trivial, 3 times: 31442 75% 164,135 3/30 0 1.5 | 27902 71% 140,119 3/42 0 1 | 19500 76% 144,115 4/93 0 0.75
new trivial, 3 times: 24736 73% 313,59 3/168 0 0.25 | 32541 59% 239,83 4/81 0 3.75 | 16849 76% 287,65 4/118 0 1.5
old trivial, 10 times: 31442 27% 218,193 20/184 0 1.75 | 27902 43% 172,158 8/87 0 1 | 19500 37% 198,148 10/105 0 4
new trivial, 10 times: 24736 11% 678,293 24/926 8237 1 | 32541 4% 817,609 109/1709 90045 3.5 | 16849 32% 471,130 13/199 0 1.25
```

### `noisy`

The p99s in ms of the bystanders' calls, calls with keys and deploys. All succeeded.

```text
nobody: 9.8 29.4 6.3 | 2.6 8.3 6.0 | 3.5 6.3 7.8
spinners: 6.6 6.5 7.7 | 5.9 7.5 8.8 | 8.8 16.6 17.2
hogs: 5.1 9.2 11.9 | 8.9 17.6 15.0 | 5.7 9.3 16.2
sleepers: 5.5 4.3 5.9 | 15.7 7.9 7.2 | 7.6 4.3 6.8
flood: 7.4 9.8 8.4 | 7.3 10.1 10.2 | 10.8 27.5 20.9
crawler: 3.1 4.2 7.0 | 3.6 6.9 6.8 | 4.5 10.0 11.2
uploads: 7.1 6.7 10.5 | 5.5 6.7 12.7 | 9.5 16.4 22.4
all: 11.4 23.9 14.4 | 19.6 45.7 28.4 | 25.6 36.5 29.2
swarm: 5.0 6.6 8.2 | 5.5 5.4 7.3 | 4.2 10.8 11.2
connections: 39.2 42.8 22.6 | 27.5 32.1 21.1 | 26.4 33.7 18.5
handshakes: 4.3 7.3 10.9 | 3.7 7.1 9.0 | 7.9 13.0 18.8
large-wakes: 6.1 9.2 9.7 | 6.1 8.6 11.6 | 7.2 11.1 11.1
deploys: 4.9 10.6 17.9 | 4.9 10.0 15.3 | 7.1 14.8 20.6
answers: 130.5 174.9 92.1 | 130.9 146.6 131.4 | 143.1 176.7 118.5
firings: 7.3 23.6 30.9 | 9.1 26.8 42.6 | 6.9 32.0 34.8
```

### `sick5`, `sick10` and `background`

The p99 in ms when healthy, and with `disk30`, `disk100`, `loss10`, `loss30`, `cpu` and `link`. No counted call failed. The three clusters shared one disk.

```text
5 nodes: 14.6 10.5 13.2 11.7 10.3 11.8 9.5 | 12.4 12.1 9.8 12.7 12.8 12.9 12.9 | 12.6 12.3 10.7 5.1 5.9 5.9 5.4
10 nodes: 10.2 6.5 6.3 6.7 6.4 6.9 6.8 | 6.4 5.9 6.5 8.3 9.3 9.2 8.5 | 7.5 6.7 6.3 4.5 5.1 5.3 5.5

background, p50/p99 with keys and without. With no such work: 2.40/4.6
rebuild 3.8s: 4.50/12.2, 1.44/7.6; tick 2.4s: 7.25/47.0, 1.78/4.5; deletion 17.5s: 3.34/9.4, 1.15/3.5
```

### Jobs and WebSockets

```text
one service: 20660/s, 335 µs; many: 25437/s, 516 µs; from the 202 to the end at 12500/s: 11.7/27.2, max 41 ms
one service: 19811/s, 360 µs; many: 23312/s, 586 µs; from the 202 to the end at 11656/s: 11.1/28.8, max 56 ms
other tenants, while a backlog went from 999049 to 928341: p99 166.4, max 197 ms

publish: 990222/s, 10.23 µs each, 14.08/97.17 ms | 991373/s, 10.07 µs each, 10.74/25.84 ms
idle: 199992 connections to 100000 services, 3.9 KiB each; 1.077 cores with them, and 1.573 without; 0 busy cells

Torpor's echoes a second, and for each core: 44850 12514 | 43687 12210 | 42328 12087
Pushpin's, for each core of its own: 1833 767 | 1928 795 | 1588 727
Torpor's deliveries, of 20000 a second: 20018 58140 | 20022 57471 | 20025 61728
Pushpin's: 11506 10010 | 10262 8278 | 10105 8170
```
