# Every ten seconds of version 6's cut on 36 machines

This is the output of `scripts/fleet windows` for [that run](fleet-ceiling.md#a-cut-of-ten-minutes). Pairs are p50 / p99 in ms, of causal reads, causal writes and strong requests.
"Network" is the round trip of TCP's handshake within a region. us was cut off from 47 s to 652 s, and its shoppers were away from 55 to 680. Its failures during the cut are strong requests, which a lone region must refuse.

| s | network | us: thousands a second | failed | read | write | strong | eu: thousands a second | failed | read | write | strong | ap: thousands a second | failed | read | write | strong |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 0 | 2.9 / 19 | 227 | 0 | 7 / 20 | 13 / 41 | 99 / 158 | 174 | 0 | 20 / 108 | 30 / 121 | 143 / 232 | 101 | 0 | 5 / 13 | 11 / 28 | 116 / 156 |
| 10 | 2.8 / 17 | 226 | 0 | 8 / 20 | 12 / 40 | 96 / 147 | 177 | 0 | 51 / 140 | 62 / 163 | 143 / 241 | 101 | 0 | 5 / 13 | 10 / 29 | 113 / 153 |
| 20 | 2.7 / 17 | 227 | 0 | 8 / 19 | 13 / 37 | 93 / 145 | 177 | 0 | 61 / 222 | 73 / 251 | 152 / 362 | 101 | 0 | 5 / 16 | 11 / 32 | 112 / 158 |
| 30 | 2.9 / 21 | 227 | 0 | 7 / 45 | 12 / 91 | 106 / 227 | 177 | 0 | 45 / 116 | 54 / 141 | 151 / 242 | 100 | 0 | 5 / 22 | 11 / 44 | 118 / 164 |
| 40 | 3.0 / 21 | 225 | 7,195 | 7 / 94 | 12 / 165 | 126 / 348 | 176 | 0 | 38 / 137 | 46 / 156 | 165 / 266 | 101 | 0 | 6 / 20 | 12 / 39 | 117 / 175 |
| 50 | 2.7 / 17 | 119 | 19,552 | 7 / 45 | 11 / 85 | 0 / 0 | 244 | 0 | 8 / 80 | 17 / 94 | 181 / 255 | 138 | 0 | 6 / 16 | 12 / 32 | 116 / 184 |
| 60 | 2.7 / 13 | 11 | 1,682 | 2 / 9 | 5 / 16 | 0 / 0 | 313 | 0 | 8 / 79 | 15 / 136 | 189 / 362 | 179 | 0 | 7 / 17 | 13 / 34 | 127 / 281 |
| 70 | 2.7 / 17 | 11 | 1,641 | 2 / 12 | 5 / 23 | 0 / 0 | 313 | 0 | 8 / 94 | 15 / 161 | 201 / 375 | 179 | 0 | 7 / 20 | 12 / 44 | 146 / 283 |
| 80 | 2.5 / 17 | 11 | 1,686 | 2 / 13 | 5 / 26 | 0 / 0 | 313 | 0 | 7 / 73 | 14 / 125 | 195 / 344 | 179 | 0 | 7 / 22 | 12 / 39 | 136 / 301 |
| 90 | 2.5 / 11 | 11 | 1,781 | 3 / 10 | 5 / 20 | 0 / 0 | 313 | 0 | 8 / 30 | 14 / 61 | 181 / 249 | 179 | 0 | 6 / 17 | 12 / 35 | 119 / 184 |
| 100 | 2.3 / 16 | 11 | 1,703 | 2 / 8 | 5 / 13 | 0 / 0 | 314 | 0 | 8 / 190 | 15 / 264 | 196 / 557 | 178 | 0 | 6 / 15 | 11 / 31 | 137 / 475 |
| 110 | 2.3 / 17 | 11 | 1,654 | 2 / 7 | 5 / 14 | 0 / 0 | 312 | 0 | 7 / 26 | 13 / 49 | 178 / 249 | 179 | 0 | 6 / 17 | 12 / 35 | 114 / 175 |
| 120 | 2.4 / 17 | 11 | 1,710 | 2 / 11 | 5 / 19 | 0 / 0 | 312 | 0 | 7 / 94 | 15 / 205 | 182 / 332 | 179 | 0 | 7 / 18 | 13 / 36 | 119 / 180 |
| 130 | 2.4 / 17 | 11 | 1,677 | 5 / 17 | 8 / 22 | 0 / 0 | 313 | 0 | 8 / 138 | 15 / 315 | 181 / 463 | 179 | 0 | 8 / 20 | 14 / 39 | 117 / 173 |
| 140 | 2.5 / 17 | 11 | 1,653 | 5 / 18 | 8 / 25 | 0 / 0 | 314 | 0 | 8 / 201 | 15 / 436 | 183 / 510 | 179 | 0 | 7 / 19 | 13 / 39 | 120 / 194 |
| 150 | 2.4 / 16 | 11 | 1,761 | 4 / 12 | 6 / 15 | 0 / 0 | 312 | 0 | 7 / 125 | 14 / 227 | 182 / 412 | 179 | 0 | 7 / 17 | 12 / 36 | 120 / 186 |
| 160 | 2.4 / 16 | 11 | 1,796 | 2 / 7 | 5 / 12 | 0 / 0 | 314 | 0 | 7 / 98 | 13 / 195 | 182 / 350 | 179 | 0 | 7 / 20 | 13 / 39 | 118 / 243 |
| 170 | 2.5 / 17 | 11 | 1,684 | 2 / 6 | 5 / 11 | 0 / 0 | 314 | 0 | 7 / 375 | 14 / 455 | 207 / 737 | 179 | 0 | 8 / 20 | 14 / 40 | 146 / 532 |
| 180 | 2.4 / 16 | 11 | 1,657 | 2 / 5 | 5 / 9 | 0 / 0 | 314 | 0 | 7 / 37 | 14 / 74 | 184 / 264 | 179 | 0 | 9 / 20 | 15 / 37 | 124 / 199 |
| 190 | 2.3 / 14 | 11 | 1,762 | 2 / 6 | 5 / 10 | 0 / 0 | 309 | 0 | 65 / 184 | 76 / 213 | 191 / 309 | 179 | 0 | 9 / 22 | 15 / 41 | 122 / 190 |
| 200 | 2.5 / 18 | 11 | 1,780 | 2 / 6 | 5 / 9 | 0 / 0 | 310 | 0 | 61 / 199 | 76 / 270 | 206 / 416 | 178 | 0 | 9 / 24 | 15 / 47 | 141 / 332 |
| 210 | 2.5 / 23 | 11 | 1,697 | 2 / 5 | 5 / 10 | 0 / 0 | 308 | 0 | 70 / 369 | 88 / 434 | 231 / 582 | 179 | 0 | 7 / 20 | 13 / 42 | 168 / 356 |
| 220 | 2.3 / 16 | 11 | 1,793 | 2 / 6 | 5 / 10 | 0 / 0 | 323 | 0 | 55 / 187 | 65 / 313 | 182 / 428 | 178 | 0 | 6 / 17 | 12 / 36 | 118 / 190 |
| 230 | 2.3 / 11 | 11 | 1,700 | 2 / 6 | 5 / 10 | 0 / 0 | 315 | 0 | 22 / 102 | 32 / 131 | 184 / 276 | 178 | 0 | 7 / 15 | 12 / 34 | 125 / 205 |
| 240 | 2.4 / 11 | 11 | 1,712 | 2 / 6 | 5 / 10 | 0 / 0 | 313 | 0 | 8 / 57 | 15 / 102 | 188 / 289 | 179 | 0 | 7 / 16 | 12 / 37 | 129 / 219 |
| 250 | 2.6 / 10 | 11 | 1,656 | 2 / 7 | 5 / 12 | 0 / 0 | 314 | 0 | 8 / 45 | 15 / 80 | 185 / 272 | 179 | 0 | 7 / 17 | 12 / 37 | 124 / 198 |
| 260 | 2.6 / 9 | 11 | 1,709 | 3 / 9 | 6 / 14 | 0 / 0 | 312 | 0 | 8 / 39 | 15 / 76 | 182 / 259 | 178 | 0 | 7 / 18 | 13 / 40 | 122 / 199 |
| 270 | 2.5 / 10 | 11 | 1,695 | 2 / 8 | 6 / 14 | 0 / 0 | 313 | 0 | 8 / 40 | 14 / 80 | 182 / 276 | 179 | 0 | 7 / 18 | 13 / 41 | 120 / 230 |
| 280 | 2.6 / 11 | 11 | 1,735 | 2 / 10 | 6 / 19 | 0 / 0 | 314 | 0 | 7 / 41 | 14 / 80 | 185 / 279 | 179 | 0 | 7 / 16 | 13 / 36 | 124 / 216 |
| 290 | 2.6 / 16 | 11 | 1,712 | 2 / 11 | 6 / 24 | 0 / 0 | 313 | 0 | 8 / 66 | 16 / 117 | 193 / 328 | 179 | 0 | 7 / 18 | 13 / 38 | 131 / 239 |
| 300 | 2.5 / 10 | 11 | 1,633 | 3 / 8 | 6 / 16 | 0 / 0 | 313 | 0 | 7 / 40 | 13 / 80 | 183 / 264 | 179 | 0 | 7 / 19 | 13 / 42 | 120 / 202 |
| 310 | 2.4 / 12 | 11 | 1,716 | 2 / 7 | 6 / 13 | 0 / 0 | 313 | 0 | 7 / 50 | 14 / 86 | 187 / 291 | 178 | 0 | 7 / 19 | 13 / 41 | 125 / 244 |
| 320 | 2.3 / 9 | 11 | 1,714 | 2 / 6 | 6 / 10 | 0 / 0 | 314 | 0 | 7 / 36 | 13 / 72 | 183 / 258 | 178 | 0 | 7 / 18 | 13 / 41 | 120 / 191 |
| 330 | 2.3 / 11 | 11 | 1,619 | 2 / 7 | 5 / 15 | 0 / 0 | 313 | 0 | 7 / 40 | 14 / 77 | 184 / 264 | 179 | 0 | 8 / 18 | 14 / 39 | 121 / 185 |
| 340 | 2.3 / 13 | 11 | 1,688 | 2 / 6 | 5 / 9 | 0 / 0 | 312 | 0 | 7 / 64 | 14 / 108 | 191 / 305 | 179 | 0 | 8 / 20 | 14 / 46 | 132 / 232 |
| 350 | 2.1 / 12 | 11 | 1,747 | 2 / 5 | 5 / 9 | 0 / 0 | 313 | 0 | 7 / 50 | 12 / 87 | 186 / 297 | 179 | 0 | 7 / 22 | 13 / 47 | 124 / 223 |
| 360 | 2.2 / 12 | 11 | 1,677 | 2 / 6 | 5 / 8 | 0 / 0 | 313 | 0 | 7 / 37 | 13 / 70 | 186 / 307 | 179 | 0 | 7 / 32 | 13 / 64 | 122 / 218 |
| 370 | 2.4 / 13 | 11 | 1,703 | 2 / 9 | 5 / 16 | 0 / 0 | 313 | 0 | 7 / 35 | 13 / 71 | 191 / 279 | 179 | 0 | 8 / 46 | 14 / 86 | 126 / 232 |
| 380 | 2.3 / 11 | 11 | 1,746 | 2 / 8 | 5 / 17 | 0 / 0 | 310 | 0 | 27 / 144 | 37 / 161 | 187 / 281 | 179 | 0 | 8 / 22 | 14 / 49 | 121 / 193 |
| 390 | 2.5 / 11 | 11 | 1,687 | 3 / 9 | 6 / 16 | 0 / 0 | 313 | 0 | 53 / 132 | 64 / 165 | 184 / 348 | 178 | 0 | 7 / 19 | 14 / 45 | 119 / 274 |
| 400 | 2.5 / 10 | 11 | 1,770 | 2 / 9 | 5 / 18 | 0 / 0 | 312 | 0 | 53 / 131 | 64 / 162 | 186 / 285 | 178 | 0 | 8 / 20 | 14 / 47 | 120 / 220 |
| 410 | 2.3 / 10 | 11 | 1,639 | 2 / 9 | 5 / 16 | 0 / 0 | 314 | 0 | 44 / 136 | 55 / 158 | 185 / 291 | 179 | 0 | 8 / 24 | 14 / 57 | 120 / 205 |
| 420 | 2.5 / 10 | 11 | 1,708 | 2 / 8 | 5 / 16 | 0 / 0 | 315 | 0 | 7 / 61 | 15 / 85 | 184 / 264 | 179 | 0 | 8 / 22 | 14 / 54 | 122 / 202 |
| 430 | 2.4 / 10 | 11 | 1,746 | 2 / 8 | 5 / 14 | 0 / 0 | 313 | 0 | 7 / 37 | 13 / 75 | 180 / 272 | 178 | 0 | 9 / 25 | 15 / 56 | 118 / 216 |
| 440 | 2.2 / 9 | 11 | 1,730 | 2 / 5 | 4 / 10 | 0 / 0 | 313 | 0 | 7 / 46 | 12 / 92 | 183 / 274 | 178 | 0 | 7 / 23 | 13 / 50 | 122 / 200 |
| 450 | 2.3 / 11 | 11 | 1,667 | 2 / 5 | 4 / 9 | 0 / 0 | 312 | 0 | 7 / 52 | 13 / 98 | 184 / 291 | 179 | 0 | 7 / 21 | 13 / 48 | 124 / 223 |
| 460 | 2.2 / 8 | 11 | 1,672 | 2 / 6 | 5 / 11 | 0 / 0 | 313 | 0 | 7 / 32 | 13 / 67 | 180 / 256 | 179 | 0 | 7 / 19 | 13 / 44 | 116 / 205 |
| 470 | 2.3 / 10 | 11 | 1,750 | 2 / 7 | 5 / 13 | 0 / 0 | 313 | 0 | 7 / 44 | 13 / 81 | 185 / 295 | 178 | 0 | 7 / 23 | 12 / 52 | 124 / 244 |
| 480 | 2.3 / 10 | 11 | 1,664 | 2 / 6 | 4 / 11 | 0 / 0 | 312 | 0 | 7 / 54 | 14 / 102 | 186 / 301 | 179 | 0 | 7 / 17 | 12 / 46 | 126 / 224 |
| 490 | 2.1 / 10 | 11 | 1,671 | 2 / 4 | 4 / 8 | 0 / 0 | 312 | 0 | 6 / 41 | 12 / 78 | 184 / 281 | 178 | 0 | 7 / 21 | 12 / 50 | 122 / 210 |
| 500 | 2.2 / 16 | 11 | 1,665 | 2 / 4 | 5 / 9 | 0 / 0 | 310 | 0 | 6 / 104 | 12 / 166 | 202 / 408 | 179 | 0 | 7 / 42 | 12 / 84 | 143 / 385 |
| 510 | 2.2 / 14 | 11 | 1,648 | 2 / 5 | 5 / 9 | 0 / 0 | 315 | 0 | 7 / 53 | 14 / 93 | 194 / 301 | 179 | 0 | 7 / 42 | 12 / 85 | 132 / 249 |
| 520 | 2.1 / 12 | 11 | 1,667 | 2 / 5 | 5 / 10 | 0 / 0 | 314 | 0 | 7 / 45 | 13 / 86 | 184 / 326 | 180 | 0 | 6 / 25 | 12 / 53 | 123 / 299 |
| 530 | 2.2 / 11 | 11 | 1,635 | 2 / 5 | 4 / 8 | 0 / 0 | 313 | 0 | 7 / 55 | 13 / 89 | 188 / 289 | 178 | 0 | 6 / 41 | 12 / 76 | 129 / 647 |
| 540 | 2.1 / 9 | 11 | 1,695 | 2 / 4 | 4 / 9 | 0 / 0 | 314 | 0 | 7 / 39 | 14 / 76 | 183 / 268 | 178 | 0 | 6 / 21 | 11 / 51 | 120 / 201 |
| 550 | 2.2 / 9 | 11 | 1,722 | 2 / 6 | 5 / 11 | 0 / 0 | 314 | 0 | 7 / 36 | 13 / 74 | 183 / 268 | 180 | 0 | 6 / 24 | 12 / 58 | 119 / 204 |
| 560 | 2.3 / 9 | 11 | 1,679 | 2 / 7 | 5 / 14 | 0 / 0 | 312 | 0 | 7 / 39 | 13 / 79 | 183 / 272 | 179 | 0 | 6 / 24 | 11 / 55 | 119 / 205 |
| 570 | 2.1 / 9 | 11 | 1,659 | 2 / 6 | 5 / 10 | 0 / 0 | 314 | 0 | 6 / 34 | 11 / 68 | 180 / 264 | 179 | 0 | 6 / 24 | 11 / 53 | 116 / 194 |
| 580 | 2.1 / 8 | 11 | 1,809 | 2 / 5 | 4 / 9 | 0 / 0 | 312 | 0 | 6 / 29 | 12 / 64 | 178 / 249 | 179 | 0 | 6 / 22 | 11 / 50 | 114 / 186 |
| 590 | 2.1 / 8 | 11 | 1,699 | 2 / 7 | 5 / 10 | 0 / 0 | 308 | 0 | 7 / 134 | 14 / 151 | 178 / 270 | 179 | 0 | 6 / 21 | 12 / 46 | 114 / 194 |
| 600 | 2.1 / 12 | 11 | 1,766 | 2 / 7 | 5 / 14 | 0 / 0 | 313 | 0 | 97 / 317 | 106 / 338 | 205 / 457 | 179 | 0 | 6 / 44 | 11 / 79 | 118 / 240 |
| 610 | 2.2 / 16 | 11 | 1,708 | 2 / 9 | 5 / 18 | 0 / 0 | 314 | 0 | 29 / 147 | 38 / 172 | 203 / 442 | 178 | 0 | 6 / 104 | 11 / 162 | 140 / 432 |
| 620 | 2.2 / 17 | 11 | 1,748 | 2 / 10 | 5 / 19 | 0 / 0 | 312 | 0 | 60 / 160 | 70 / 194 | 206 / 358 | 178 | 0 | 6 / 81 | 11 / 119 | 136 / 276 |
| 630 | 2.3 / 15 | 11 | 1,666 | 3 / 8 | 6 / 15 | 0 / 0 | 314 | 0 | 51 / 165 | 62 / 202 | 200 / 334 | 178 | 0 | 7 / 63 | 12 / 102 | 132 / 270 |
| 640 | 2.4 / 14 | 11 | 1,764 | 3 / 9 | 6 / 14 | 0 / 0 | 314 | 0 | 47 / 142 | 57 / 166 | 202 / 330 | 179 | 0 | 7 / 59 | 13 / 105 | 135 / 261 |
| 650 | 3.0 / 23 | 11 | 1,306 | 3 / 125 | 9 / 253 | 189 / 1,843 | 309 | 23,116 | 48 / 461 | 66 / 885 | 254 / 1,532 | 178 | 53 | 8 / 140 | 15 / 222 | 214 / 1,409 |
| 660 | 3.0 / 15 | 12 | 243 | 3 / 41 | 10 / 87 | 125 / 1,876 | 317 | 194 | 29 / 126 | 42 / 159 | 178 / 356 | 181 | 0 | 8 / 95 | 17 / 154 | 158 / 313 |
| 670 | 3.0 / 20 | 11 | 0 | 4 / 45 | 10 / 84 | 114 / 367 | 306 | 5 | 25 / 369 | 34 / 1,270 | 161 / 573 | 180 | 0 | 8 / 48 | 14 / 86 | 126 / 463 |
| 680 | 2.8 / 28 | 224 | 2,352 | 13 / 266 | 23 / 471 | 130 / 688 | 185 | 9 | 30 / 105 | 38 / 121 | 158 / 272 | 102 | 0 | 6 / 15 | 11 / 33 | 110 / 156 |
| 690 | 2.9 / 44 | 227 | 4,194 | 11 / 168 | 20 / 791 | 102 / 360 | 178 | 0 | 6 / 55 | 12 / 67 | 150 / 201 | 101 | 0 | 5 / 14 | 11 / 30 | 108 / 146 |
| 700 | 2.9 / 37 | 226 | 0 | 9 / 69 | 18 / 120 | 103 / 230 | 176 | 0 | 6 / 15 | 11 / 31 | 150 / 198 | 100 | 0 | 6 / 15 | 11 / 34 | 108 / 145 |
| 710 | 2.9 / 32 | 226 | 1,662 | 9 / 145 | 18 / 336 | 111 / 518 | 176 | 0 | 6 / 180 | 12 / 256 | 154 / 356 | 101 | 0 | 5 / 16 | 10 / 33 | 113 / 174 |
| 720 | 2.8 / 33 | 225 | 9,053 | 9 / 128 | 17 / 136 | 111 / 508 | 175 | 0 | 5 / 28 | 12 / 54 | 154 / 223 | 101 | 0 | 5 / 14 | 10 / 31 | 113 / 166 |
| 730 | 2.9 / 36 | 227 | 2,063 | 9 / 74 | 19 / 118 | 115 / 244 | 177 | 0 | 5 / 43 | 11 / 70 | 157 / 420 | 101 | 0 | 6 / 12 | 11 / 24 | 115 / 185 |
| 740 | 2.9 / 27 | 221 | 17,972 | 9 / 350 | 18 / 230 | 122 / 700 | 175 | 0 | 5 / 26 | 11 / 53 | 156 / 237 | 101 | 0 | 6 / 13 | 10 / 25 | 112 / 197 |
| 750 | 3.1 / 36 | 227 | 5,991 | 10 / 156 | 20 / 174 | 134 / 643 | 177 | 110 | 6 / 260 | 13 / 590 | 168 / 680 | 101 | 0 | 6 / 13 | 11 / 27 | 125 / 311 |
| 760 | 3.1 / 32 | 228 | 3,745 | 10 / 108 | 20 / 117 | 121 / 221 | 177 | 0 | 6 / 23 | 12 / 48 | 160 / 216 | 101 | 0 | 6 / 22 | 11 / 43 | 116 / 163 |
| 770 | 3.0 / 34 | 226 | 0 | 10 / 70 | 19 / 132 | 114 / 229 | 176 | 0 | 6 / 23 | 12 / 48 | 157 / 214 | 101 | 0 | 5 / 19 | 10 / 36 | 114 / 159 |
| 780 | 3.0 / 37 | 226 | 0 | 11 / 59 | 21 / 100 | 116 / 202 | 177 | 0 | 6 / 24 | 13 / 51 | 159 / 218 | 100 | 0 | 5 / 14 | 10 / 28 | 114 / 164 |
| 790 | 3.0 / 33 | 226 | 0 | 10 / 59 | 19 / 125 | 117 / 241 | 176 | 0 | 6 / 30 | 13 / 58 | 159 / 336 | 101 | 0 | 5 / 15 | 10 / 30 | 115 / 184 |
