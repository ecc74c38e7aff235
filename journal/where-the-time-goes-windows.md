# Every ten seconds of the second run on 36 machines

This is the output of `scripts/fleet windows` for [that run](where-the-time-goes.md#faults). Pairs are p50 / p99 in ms, of causal reads, causal writes and strong requests.
"Network" is the round trip of TCP's handshake within a region. us-1 lost its power at 60 s and started again at 80. It was destroyed at 111, and an empty one started at 154.
us was cut off from 221 to 822. Nineteen in twenty of its shoppers went to the others from 215 to 840.
The last window is left out. The generators were paused in its last second, until us had caught up, so its latencies are of that pause.

| s | network | us: thousands a second | failed | read | write | strong | eu: thousands a second | failed | read | write | strong | ap: thousands a second | failed | read | write | strong |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 0 | 4.6 / 37 | 418 | 291,177 | 34 / 174 | 52 / 344 | 231 / 606 | 321 | 278,689 | 21 / 264 | 31 / 1,851 | 232 / 635 | 201 | 19,349 | 13 / 127 | 19 / 241 | 188 / 532 |
| 10 | 4.2 / 43 | 392 | 403,131 | 113 / 602 | 132 / 791 | 332 / 1,028 | 327 | 207,993 | 19 / 204 | 29 / 1,532 | 236 / 618 | 200 | 19,131 | 12 / 112 | 17 / 169 | 188 / 618 |
| 20 | 4.1 / 35 | 412 | 351,395 | 209 / 672 | 233 / 676 | 369 / 864 | 325 | 193,962 | 20 / 195 | 30 / 1,614 | 241 / 729 | 200 | 14,465 | 13 / 127 | 19 / 220 | 199 / 590 |
| 30 | 4.0 / 37 | 416 | 380,784 | 81 / 590 | 103 / 602 | 264 / 827 | 334 | 179,815 | 21 / 168 | 31 / 1,843 | 223 / 459 | 197 | 32,437 | 11 / 131 | 17 / 1,237 | 183 / 508 |
| 40 | 4.3 / 37 | 400 | 412,552 | 50 / 414 | 66 / 672 | 276 / 1,073 | 332 | 166,044 | 22 / 274 | 32 / 1,704 | 230 / 926 | 198 | 36,960 | 11 / 140 | 17 / 1,507 | 191 / 541 |
| 50 | 4.3 / 40 | 409 | 361,822 | 60 / 182 | 78 / 247 | 238 / 557 | 331 | 191,270 | 22 / 140 | 32 / 1,073 | 212 / 498 | 198 | 23,229 | 10 / 143 | 15 / 897 | 172 / 1,065 |
| 60 | 4.8 / 44 | 358 | 759,130 | 63 / 1,548 | 91 / 1,597 | 342 / 2,261 | 335 | 140,606 | 21 / 198 | 32 / 537 | 232 / 676 | 197 | 30,799 | 11 / 156 | 17 / 338 | 186 / 872 |
| 70 | 4.8 / 59 | 355 | 531,181 | 47 / 1,901 | 60 / 1,384 | 408 / 1,712 | 330 | 178,063 | 24 / 205 | 35 / 520 | 266 / 938 | 198 | 23,087 | 12 / 133 | 17 / 190 | 207 / 631 |
| 80 | 4.4 / 41 | 387 | 732,858 | 55 / 1,106 | 71 / 1,020 | 541 / 1,974 | 330 | 178,547 | 24 / 226 | 33 / 602 | 260 / 778 | 198 | 31,935 | 12 / 158 | 18 / 346 | 207 / 664 |
| 90 | 4.8 / 42 | 396 | 569,363 | 45 / 236 | 60 / 385 | 299 / 1,090 | 329 | 198,645 | 29 / 165 | 39 / 750 | 244 / 631 | 196 | 42,383 | 10 / 147 | 16 / 758 | 203 / 705 |
| 100 | 4.1 / 27 | 405 | 389,460 | 38 / 177 | 51 / 258 | 230 / 651 | 333 | 165,896 | 23 / 143 | 33 / 426 | 221 / 721 | 199 | 31,435 | 10 / 114 | 15 / 434 | 185 / 449 |
| 110 | 3.9 / 28 | 404 | 381,824 | 56 / 179 | 78 / 243 | 246 / 569 | 328 | 154,137 | 22 / 170 | 34 / 328 | 228 / 877 | 200 | 0 | 11 / 42 | 16 / 54 | 184 / 315 |
| 120 | 4.0 / 32 | 403 | 412,565 | 51 / 165 | 72 / 243 | 252 / 489 | 334 | 168,156 | 23 / 190 | 34 / 471 | 247 / 729 | 201 | 3,796 | 11 / 160 | 16 / 253 | 206 / 508 |
| 130 | 3.8 / 29 | 400 | 408,245 | 40 / 178 | 58 / 279 | 283 / 754 | 333 | 172,027 | 24 / 295 | 35 / 659 | 309 / 967 | 199 | 19,427 | 10 / 141 | 15 / 199 | 268 / 618 |
| 140 | 3.9 / 31 | 399 | 463,980 | 49 / 189 | 68 / 328 | 268 / 635 | 330 | 172,195 | 19 / 164 | 29 / 238 | 264 / 647 | 198 | 28,211 | 12 / 157 | 18 / 209 | 243 / 522 |
| 150 | 3.8 / 32 | 397 | 452,822 | 44 / 222 | 59 / 330 | 279 / 721 | 331 | 186,008 | 22 / 205 | 33 / 420 | 257 / 729 | 200 | 21,501 | 12 / 160 | 18 / 240 | 214 / 598 |
| 160 | 3.8 / 34 | 394 | 442,807 | 44 / 219 | 62 / 330 | 274 / 926 | 327 | 218,942 | 23 / 270 | 36 / 289 | 258 / 881 | 199 | 27,655 | 12 / 146 | 18 / 287 | 227 / 791 |
| 170 | 3.7 / 29 | 405 | 424,826 | 42 / 190 | 58 / 309 | 254 / 647 | 330 | 174,568 | 22 / 183 | 32 / 246 | 243 / 1,090 | 199 | 18,500 | 11 / 132 | 17 / 203 | 201 / 520 |
| 180 | 3.5 / 29 | 403 | 327,953 | 45 / 537 | 64 / 545 | 228 / 811 | 336 | 149,440 | 19 / 150 | 27 / 203 | 220 / 737 | 196 | 39,121 | 13 / 161 | 19 / 705 | 190 / 1,171 |
| 190 | 3.5 / 28 | 413 | 411,322 | 40 / 175 | 53 / 257 | 224 / 553 | 338 | 138,735 | 17 / 169 | 25 / 184 | 220 / 664 | 201 | 20,242 | 13 / 137 | 18 / 246 | 183 / 614 |
| 200 | 3.3 / 24 | 406 | 392,177 | 36 / 181 | 47 / 255 | 222 / 631 | 338 | 108,870 | 16 / 132 | 24 / 185 | 214 / 557 | 200 | 0 | 11 / 95 | 17 / 193 | 179 / 369 |
| 210 | 3.1 / 28 | 229 | 175,314 | 37 / 168 | 49 / 239 | 210 / 639 | 422 | 415,313 | 28 / 434 | 37 / 676 | 279 / 991 | 270 | 53,465 | 13 / 203 | 19 / 418 | 200 / 717 |
| 220 | 2.7 / 27 | 22 | 3,077 | 3 / 51 | 8 / 61 | 212 / 309 | 560 | 598,574 | 35 / 238 | 43 / 365 | 287 / 676 | 348 | 49,472 | 18 / 211 | 24 / 395 | 219 / 672 |
| 230 | 2.6 / 25 | 22 | 3,457 | 3 / 47 | 7 / 65 | 0 / 0 | 561 | 536,575 | 31 / 207 | 39 / 281 | 324 / 774 | 348 | 100,945 | 16 / 212 | 23 / 266 | 240 / 700 |
| 240 | 2.9 / 30 | 22 | 3,414 | 3 / 41 | 7 / 55 | 0 / 0 | 556 | 571,246 | 32 / 164 | 39 / 247 | 309 / 606 | 344 | 118,374 | 18 / 189 | 24 / 225 | 240 / 627 |
| 250 | 3.1 / 29 | 22 | 3,403 | 3 / 42 | 8 / 57 | 0 / 0 | 550 | 573,858 | 38 / 354 | 51 / 502 | 381 / 795 | 325 | 202,282 | 17 / 479 | 24 / 1,196 | 268 / 1,024 |
| 260 | 3.0 / 29 | 22 | 3,342 | 5 / 31 | 8 / 45 | 0 / 0 | 544 | 655,824 | 39 / 352 | 49 / 532 | 362 / 979 | 344 | 155,642 | 17 / 187 | 23 / 293 | 274 / 672 |
| 270 | 3.2 / 30 | 22 | 3,418 | 4 / 42 | 9 / 51 | 0 / 0 | 547 | 682,182 | 40 / 204 | 53 / 228 | 326 / 754 | 345 | 140,174 | 17 / 270 | 24 / 270 | 260 / 659 |
| 280 | 3.0 / 31 | 22 | 3,384 | 3 / 41 | 8 / 63 | 0 / 0 | 546 | 673,975 | 40 / 196 | 53 / 233 | 311 / 672 | 336 | 145,997 | 15 / 264 | 21 / 770 | 251 / 737 |
| 290 | 2.9 / 28 | 22 | 3,482 | 4 / 42 | 8 / 55 | 0 / 0 | 553 | 597,453 | 42 / 155 | 57 / 200 | 299 / 557 | 342 | 130,901 | 14 / 197 | 20 / 324 | 243 / 692 |
| 300 | 2.5 / 27 | 22 | 3,360 | 3 / 26 | 6 / 35 | 0 / 0 | 552 | 595,897 | 41 / 157 | 54 / 197 | 309 / 569 | 346 | 116,895 | 15 / 215 | 21 / 287 | 248 / 680 |
| 310 | 2.8 / 34 | 22 | 3,375 | 4 / 42 | 8 / 56 | 0 / 0 | 548 | 600,940 | 41 / 178 | 51 / 195 | 287 / 606 | 342 | 97,229 | 25 / 183 | 33 / 287 | 226 / 553 |
| 320 | 2.9 / 30 | 22 | 3,332 | 6 / 39 | 10 / 48 | 0 / 0 | 552 | 622,414 | 48 / 156 | 67 / 210 | 297 / 518 | 352 | 80,027 | 15 / 157 | 22 / 222 | 239 / 504 |
| 330 | 3.3 / 32 | 22 | 3,420 | 6 / 38 | 10 / 43 | 0 / 0 | 545 | 660,029 | 46 / 181 | 63 / 225 | 348 / 639 | 327 | 124,855 | 15 / 373 | 23 / 582 | 307 / 954 |
| 340 | 3.5 / 32 | 22 | 3,390 | 5 / 45 | 9 / 55 | 0 / 0 | 541 | 690,799 | 42 / 209 | 58 / 213 | 307 / 815 | 344 | 237,456 | 19 / 242 | 27 / 287 | 250 / 836 |
| 350 | 3.1 / 40 | 22 | 3,545 | 4 / 33 | 8 / 36 | 0 / 0 | 523 | 781,677 | 43 / 311 | 52 / 285 | 346 / 848 | 338 | 164,359 | 19 / 221 | 26 / 240 | 305 / 680 |
| 360 | 2.9 / 36 | 22 | 3,478 | 4 / 15 | 7 / 25 | 0 / 0 | 527 | 814,385 | 55 / 332 | 65 / 362 | 358 / 938 | 345 | 123,288 | 18 / 195 | 24 / 205 | 307 / 799 |
| 370 | 3.0 / 42 | 22 | 3,385 | 7 / 23 | 11 / 31 | 0 / 0 | 500 | 875,798 | 197 / 1,229 | 198 / 1,081 | 416 / 1,163 | 346 | 49,204 | 18 / 210 | 25 / 354 | 350 / 954 |
| 380 | 3.2 / 37 | 22 | 3,408 | 8 / 31 | 12 / 39 | 0 / 0 | 534 | 863,816 | 197 / 1,417 | 212 / 1,278 | 377 / 1,262 | 347 | 116,383 | 16 / 289 | 22 / 346 | 285 / 737 |
| 390 | 3.0 / 34 | 22 | 3,457 | 7 / 23 | 10 / 30 | 0 / 0 | 536 | 838,278 | 72 / 334 | 83 / 348 | 354 / 754 | 344 | 72,351 | 14 / 268 | 21 / 449 | 293 / 741 |
| 400 | 2.8 / 32 | 22 | 3,394 | 9 / 34 | 12 / 37 | 0 / 0 | 522 | 851,824 | 52 / 274 | 65 / 428 | 340 / 791 | 351 | 109,947 | 15 / 165 | 21 / 194 | 264 / 610 |
| 410 | 2.8 / 32 | 22 | 3,319 | 10 / 52 | 13 / 54 | 0 / 0 | 518 | 863,816 | 44 / 877 | 54 / 582 | 346 / 987 | 351 | 62,448 | 16 / 222 | 23 / 313 | 315 / 1,032 |
| 420 | 2.7 / 31 | 22 | 3,541 | 12 / 36 | 15 / 42 | 0 / 0 | 543 | 743,711 | 55 / 279 | 68 / 330 | 317 / 692 | 349 | 74,872 | 18 / 130 | 25 / 176 | 255 / 479 |
| 430 | 2.4 / 29 | 22 | 3,371 | 10 / 36 | 12 / 39 | 0 / 0 | 538 | 713,306 | 35 / 287 | 45 / 332 | 324 / 836 | 348 | 76,208 | 17 / 301 | 23 / 473 | 279 / 717 |
| 440 | 2.5 / 29 | 22 | 3,427 | 8 / 29 | 11 / 31 | 0 / 0 | 547 | 668,534 | 39 / 444 | 50 / 244 | 291 / 1,065 | 352 | 52,162 | 19 / 111 | 24 / 145 | 238 / 1,057 |
| 450 | 2.5 / 31 | 22 | 3,351 | 6 / 35 | 9 / 43 | 0 / 0 | 565 | 532,188 | 39 / 167 | 53 / 215 | 287 / 518 | 351 | 35,460 | 20 / 124 | 26 / 161 | 232 / 453 |
| 460 | 2.4 / 31 | 22 | 3,360 | 7 / 28 | 10 / 33 | 0 / 0 | 546 | 623,429 | 39 / 285 | 47 / 354 | 319 / 889 | 350 | 7,939 | 23 / 180 | 30 / 243 | 255 / 627 |
| 470 | 2.5 / 28 | 22 | 3,388 | 6 / 30 | 10 / 35 | 0 / 0 | 549 | 657,556 | 40 / 182 | 55 / 238 | 295 / 590 | 365 | 0 | 18 / 117 | 24 / 165 | 244 / 494 |
| 480 | 2.7 / 31 | 22 | 3,456 | 8 / 29 | 11 / 38 | 0 / 0 | 542 | 664,320 | 39 / 205 | 55 / 261 | 313 / 684 | 356 | 2,562 | 18 / 200 | 25 / 315 | 254 / 651 |
| 490 | 3.0 / 35 | 22 | 3,381 | 10 / 44 | 14 / 58 | 0 / 0 | 546 | 669,394 | 42 / 200 | 60 / 268 | 326 / 668 | 355 | 12,223 | 19 / 138 | 25 / 185 | 264 / 537 |
| 500 | 3.2 / 43 | 22 | 3,513 | 13 / 54 | 17 / 139 | 0 / 0 | 539 | 658,060 | 44 / 253 | 65 / 408 | 358 / 770 | 352 | 48,483 | 17 / 180 | 23 / 322 | 281 / 655 |
| 510 | 3.0 / 40 | 22 | 3,396 | 12 / 48 | 16 / 87 | 0 / 0 | 547 | 672,945 | 44 / 283 | 60 / 387 | 336 / 803 | 352 | 47,140 | 21 / 231 | 27 / 324 | 281 / 774 |
| 520 | 3.2 / 43 | 22 | 3,324 | 14 / 55 | 19 / 92 | 0 / 0 | 560 | 562,126 | 39 / 173 | 55 / 215 | 317 / 930 | 354 | 48,997 | 18 / 276 | 24 / 494 | 270 / 1,229 |
| 530 | 3.3 / 36 | 22 | 3,409 | 16 / 58 | 21 / 74 | 0 / 0 | 552 | 612,828 | 41 / 191 | 59 / 224 | 311 / 565 | 353 | 22,209 | 18 / 121 | 24 / 165 | 257 / 504 |
| 540 | 3.6 / 47 | 22 | 3,459 | 18 / 85 | 23 / 136 | 0 / 0 | 533 | 707,416 | 44 / 203 | 61 / 270 | 342 / 729 | 357 | 10,590 | 19 / 125 | 26 / 177 | 283 / 610 |
| 550 | 3.7 / 40 | 22 | 3,305 | 15 / 63 | 20 / 95 | 0 / 0 | 544 | 700,091 | 47 / 188 | 66 / 247 | 348 / 610 | 355 | 32,888 | 18 / 201 | 25 / 283 | 293 / 668 |
| 560 | 3.3 / 49 | 22 | 3,338 | 14 / 60 | 19 / 101 | 0 / 0 | 521 | 767,205 | 45 / 414 | 62 / 606 | 383 / 1,221 | 354 | 11,771 | 19 / 128 | 25 / 181 | 307 / 893 |
| 570 | 3.2 / 45 | 22 | 3,401 | 12 / 47 | 16 / 55 | 0 / 0 | 510 | 1,000,421 | 51 / 313 | 63 / 387 | 381 / 852 | 360 | 9,624 | 19 / 223 | 26 / 406 | 315 / 913 |
| 580 | 3.5 / 34 | 22 | 3,453 | 15 / 75 | 19 / 79 | 0 / 0 | 508 | 871,671 | 55 / 373 | 73 / 553 | 381 / 1,032 | 356 | 52 | 23 / 182 | 29 / 261 | 291 / 627 |
| 590 | 4.1 / 36 | 22 | 3,284 | 19 / 66 | 24 / 77 | 0 / 0 | 507 | 1,083,964 | 58 / 414 | 86 / 1,778 | 397 / 1,073 | 357 | 0 | 23 / 221 | 31 / 309 | 328 / 807 |
| 600 | 3.8 / 34 | 22 | 3,437 | 16 / 70 | 21 / 77 | 0 / 0 | 525 | 860,085 | 50 / 254 | 73 / 299 | 340 / 692 | 355 | 18,144 | 23 / 190 | 29 / 299 | 281 / 774 |
| 610 | 3.8 / 36 | 22 | 3,503 | 28 / 93 | 33 / 102 | 0 / 0 | 513 | 920,999 | 51 / 270 | 68 / 322 | 362 / 737 | 357 | 16,330 | 24 / 163 | 31 / 246 | 295 / 606 |
| 620 | 3.8 / 34 | 22 | 3,360 | 20 / 76 | 26 / 86 | 0 / 0 | 505 | 866,900 | 47 / 868 | 65 / 659 | 334 / 840 | 357 | 6,095 | 20 / 123 | 28 / 182 | 270 / 684 |
| 630 | 4.1 / 29 | 22 | 3,467 | 12 / 55 | 17 / 69 | 0 / 0 | 523 | 965,503 | 54 / 326 | 75 / 381 | 342 / 770 | 354 | 2,393 | 22 / 163 | 32 / 237 | 276 / 684 |
| 640 | 3.9 / 31 | 22 | 3,334 | 11 / 57 | 15 / 67 | 0 / 0 | 511 | 953,506 | 51 / 228 | 67 / 295 | 379 / 688 | 352 | 27,193 | 22 / 369 | 32 / 623 | 330 / 872 |
| 650 | 3.5 / 34 | 22 | 3,318 | 18 / 75 | 23 / 79 | 0 / 0 | 511 | 946,383 | 48 / 293 | 67 / 317 | 369 / 758 | 359 | 14,158 | 30 / 238 | 42 / 317 | 326 / 799 |
| 660 | 3.6 / 30 | 22 | 3,431 | 24 / 80 | 28 / 99 | 0 / 0 | 520 | 880,761 | 48 / 229 | 66 / 301 | 377 / 733 | 354 | 35,266 | 23 / 254 | 31 / 346 | 340 / 762 |
| 670 | 3.6 / 38 | 23 | 3,475 | 20 / 79 | 26 / 89 | 0 / 0 | 514 | 931,604 | 50 / 324 | 71 / 504 | 373 / 733 | 355 | 37,889 | 22 / 152 | 30 / 195 | 291 / 573 |
| 680 | 3.5 / 36 | 22 | 3,380 | 24 / 68 | 29 / 77 | 0 / 0 | 490 | 979,784 | 52 / 297 | 65 / 338 | 379 / 856 | 352 | 14,087 | 22 / 158 | 30 / 218 | 309 / 811 |
| 690 | 3.5 / 26 | 22 | 3,359 | 24 / 76 | 29 / 78 | 0 / 0 | 517 | 992,400 | 53 / 281 | 79 / 373 | 346 / 848 | 358 | 31,359 | 20 / 184 | 27 / 309 | 295 / 807 |
| 700 | 3.5 / 29 | 22 | 3,344 | 26 / 82 | 30 / 96 | 0 / 0 | 515 | 950,668 | 52 / 216 | 79 / 274 | 340 / 618 | 351 | 34,650 | 21 / 139 | 29 / 181 | 279 / 518 |
| 710 | 3.5 / 34 | 22 | 3,455 | 24 / 82 | 29 / 88 | 0 / 0 | 513 | 889,527 | 51 / 228 | 74 / 313 | 336 / 614 | 354 | 56,306 | 23 / 139 | 30 / 174 | 270 / 475 |
| 720 | 3.5 / 35 | 22 | 3,337 | 28 / 92 | 33 / 110 | 0 / 0 | 512 | 950,287 | 48 / 217 | 70 / 291 | 332 / 557 | 353 | 29,275 | 25 / 170 | 34 / 211 | 268 / 477 |
| 730 | 3.7 / 37 | 22 | 3,288 | 26 / 99 | 33 / 118 | 0 / 0 | 519 | 896,122 | 51 / 210 | 74 / 287 | 322 / 582 | 355 | 31,972 | 20 / 126 | 27 / 170 | 258 / 514 |
| 740 | 3.8 / 34 | 22 | 3,298 | 28 / 86 | 36 / 114 | 0 / 0 | 521 | 868,204 | 48 / 248 | 64 / 344 | 338 / 659 | 353 | 18,296 | 19 / 137 | 26 / 198 | 268 / 1,171 |
| 750 | 3.8 / 35 | 22 | 3,414 | 29 / 99 | 36 / 110 | 0 / 0 | 518 | 872,855 | 51 / 338 | 71 / 324 | 336 / 1,114 | 356 | 8,072 | 23 / 177 | 31 / 239 | 272 / 860 |
| 760 | 3.8 / 37 | 22 | 3,418 | 28 / 78 | 36 / 107 | 0 / 0 | 512 | 878,333 | 51 / 270 | 73 / 354 | 336 / 713 | 358 | 3,438 | 24 / 113 | 31 / 154 | 270 / 700 |
| 770 | 3.9 / 36 | 22 | 3,370 | 30 / 96 | 35 / 106 | 0 / 0 | 497 | 1,027,025 | 53 / 272 | 76 / 442 | 352 / 762 | 358 | 6,678 | 18 / 120 | 25 / 171 | 291 / 602 |
| 780 | 3.8 / 37 | 22 | 3,277 | 27 / 88 | 33 / 109 | 0 / 0 | 490 | 1,128,224 | 57 / 455 | 87 / 532 | 362 / 901 | 356 | 5,733 | 17 / 136 | 24 / 193 | 291 / 754 |
| 790 | 3.7 / 33 | 22 | 3,378 | 23 / 92 | 29 / 91 | 0 / 0 | 509 | 937,039 | 53 / 283 | 77 / 373 | 340 / 930 | 359 | 826 | 18 / 198 | 25 / 279 | 268 / 639 |
| 800 | 3.6 / 31 | 22 | 3,352 | 26 / 87 | 31 / 96 | 0 / 0 | 495 | 1,092,139 | 55 / 307 | 78 / 553 | 346 / 856 | 356 | 0 | 22 / 156 | 29 / 197 | 279 / 582 |
| 810 | 3.4 / 32 | 22 | 3,327 | 28 / 88 | 32 / 92 | 0 / 0 | 504 | 1,037,692 | 54 / 311 | 77 / 438 | 365 / 913 | 357 | 0 | 21 / 181 | 28 / 264 | 299 / 713 |
| 820 | 4.9 / 57 | 21 | 3,059 | 43 / 367 | 63 / 758 | 272 / 1,966 | 327 | 1,318,541 | 89 / 1,909 | 115 / 2,179 | 391 / 2,023 | 337 | 136,536 | 25 / 549 | 35 / 938 | 569 / 2,007 |
| 830 | 4.7 / 50 | 19 | 4,823 | 57 / 1,647 | 100 / 1,606 | 1,737 / 2,310 | 346 | 2,132,209 | 169 / 2,146 | 212 / 2,048 | 1,442 / 2,089 | 327 | 267,260 | 29 / 1,638 | 37 / 1,417 | 1,581 / 2,007 |
| 840 | 4.4 / 74 | 359 | 324,146 | 295 / 1,581 | 281 / 1,565 | 766 / 1,958 | 383 | 1,140,421 | 57 / 1,499 | 78 / 1,958 | 307 / 1,966 | 199 | 12,220 | 14 / 336 | 19 / 340 | 549 / 1,933 |
| 850 | 3.8 / 63 | 393 | 343,856 | 432 / 2,310 | 449 / 2,245 | 766 / 2,572 | 335 | 149,468 | 27 / 187 | 46 / 1,262 | 268 / 799 | 207 | 11,372 | 21 / 197 | 30 / 207 | 208 / 553 |
| 860 | 3.7 / 47 | 257 | 793,352 | 391 / 2,671 | 352 / 2,277 | 569 / 2,261 | 336 | 126,145 | 23 / 307 | 39 / 218 | 226 / 1,180 | 202 | 0 | 13 / 63 | 18 / 94 | 179 / 442 |
| 870 | 3.9 / 48 | 310 | 1,109,358 | 590 / 2,523 | 489 / 2,228 | 889 / 2,408 | 352 | 99,668 | 23 / 334 | 37 / 295 | 281 / 1,368 | 200 | 0 | 14 / 173 | 20 / 313 | 214 / 598 |
| 880 | 3.8 / 62 | 332 | 1,064,659 | 315 / 2,327 | 259 / 2,081 | 553 / 2,130 | 325 | 81,358 | 25 / 369 | 39 / 340 | 246 / 1,876 | 196 | 0 | 13 / 121 | 18 / 182 | 182 / 1,081 |
| 890 | 4.0 / 52 | 303 | 1,146,668 | 219 / 2,310 | 174 / 2,007 | 381 / 2,130 | 345 | 114,796 | 22 / 281 | 37 / 270 | 254 / 1,729 | 204 | 6,751 | 12 / 139 | 17 / 229 | 205 / 1,073 |
| 900 | 4.2 / 52 | 294 | 1,236,792 | 381 / 2,785 | 354 / 2,130 | 520 / 2,228 | 322 | 201,493 | 25 / 528 | 38 / 664 | 303 / 1,565 | 204 | 0 | 11 / 111 | 17 / 195 | 200 / 477 |
| 910 | 4.0 / 51 | 407 | 1,231,793 | 664 / 2,507 | 635 / 2,474 | 717 / 2,605 | 340 | 196,819 | 23 / 229 | 39 / 950 | 228 / 770 | 201 | 0 | 13 / 56 | 18 / 82 | 172 / 336 |
| 920 | 3.6 / 45 | 269 | 615,699 | 487 / 2,327 | 387 / 2,163 | 1,401 / 2,540 | 284 | 273,190 | 25 / 2,048 | 36 / 1,851 | 346 / 1,958 | 199 | 9,942 | 12 / 549 | 17 / 385 | 301 / 1,999 |
| 930 | 3.8 / 55 | 214 | 1,404,577 | 692 / 2,687 | 249 / 2,146 | 375 / 2,056 | 364 | 168,506 | 24 / 330 | 37 / 1,139 | 221 / 1,860 | 200 | 2,059 | 12 / 56 | 17 / 89 | 180 / 1,950 |
| 940 | 3.8 / 65 | 409 | 1,550,166 | 545 / 2,556 | 440 / 2,425 | 481 / 2,343 | 346 | 82,689 | 24 / 160 | 38 / 179 | 220 / 786 | 203 | 0 | 11 / 46 | 16 / 67 | 177 / 358 |
| 950 | 4.2 / 57 | 333 | 818,246 | 336 / 2,228 | 287 / 2,097 | 528 / 2,130 | 341 | 83,848 | 20 / 151 | 34 / 195 | 236 / 549 | 202 | 0 | 12 / 64 | 18 / 88 | 187 / 483 |
| 960 | 4.2 / 60 | 342 | 924,675 | 187 / 2,310 | 194 / 2,245 | 485 / 2,327 | 323 | 195,016 | 32 / 1,688 | 42 / 1,892 | 946 / 1,966 | 197 | 16,313 | 13 / 397 | 20 / 485 | 222 / 1,901 |
| 970 | 4.7 / 61 | 347 | 935,700 | 229 / 2,310 | 185 / 1,958 | 1,753 / 2,441 | 314 | 279,465 | 40 / 1,253 | 50 / 1,032 | 688 / 1,999 | 196 | 50,064 | 14 / 668 | 23 / 1,483 | 410 / 1,958 |
| 980 | 4.6 / 48 | 297 | 989,635 | 494 / 2,605 | 367 / 2,179 | 606 / 2,179 | 330 | 213,255 | 33 / 365 | 50 / 387 | 297 / 1,638 | 195 | 41,409 | 14 / 287 | 21 / 1,573 | 262 / 946 |
| 990 | 4.2 / 69 | 355 | 789,979 | 371 / 2,327 | 358 / 2,327 | 1,073 / 2,474 | 332 | 175,996 | 29 / 1,073 | 40 / 672 | 340 / 1,933 | 196 | 46,131 | 12 / 561 | 19 / 1,196 | 248 / 1,835 |
| 1000 | 3.8 / 55 | 280 | 1,028,734 | 279 / 2,359 | 179 / 1,974 | 557 / 2,179 | 344 | 77,706 | 24 / 196 | 38 / 199 | 233 / 1,016 | 197 | 43,062 | 10 / 112 | 16 / 266 | 185 / 573 |
| 1010 | 3.9 / 61 | 263 | 1,378,731 | 408 / 2,507 | 203 / 2,064 | 922 / 2,015 | 342 | 54,251 | 22 / 195 | 35 / 200 | 244 / 1,573 | 197 | 22,245 | 11 / 133 | 16 / 1,163 | 185 / 1,630 |
| 1020 | 4.5 / 59 | 288 | 1,481,037 | 406 / 2,474 | 209 / 2,179 | 387 / 2,114 | 339 | 90,628 | 23 / 276 | 38 / 340 | 283 / 1,036 | 194 | 44,099 | 14 / 414 | 20 / 1,163 | 243 / 1,303 |
| 1030 | 4.8 / 82 | 321 | 1,384,508 | 393 / 2,556 | 262 / 2,146 | 639 / 2,179 | 316 | 185,560 | 27 / 1,204 | 41 / 922 | 494 / 1,925 | 199 | 22,543 | 15 / 385 | 23 / 1,376 | 291 / 1,352 |
| 1040 | 5.0 / 60 | 256 | 1,307,984 | 276 / 2,376 | 127 / 2,089 | 598 / 2,040 | 334 | 273,091 | 30 / 557 | 46 / 713 | 373 / 1,548 | 193 | 69,724 | 12 / 469 | 21 / 1,671 | 274 / 1,368 |
| 1050 | 4.9 / 63 | 341 | 1,673,395 | 96 / 2,294 | 106 / 2,081 | 238 / 1,901 | 333 | 164,112 | 25 / 479 | 43 / 803 | 272 / 1,352 | 189 | 81,672 | 12 / 227 | 22 / 1,036 | 222 / 1,376 |
| 1060 | 4.9 / 59 | 340 | 1,018,535 | 145 / 2,146 | 145 / 1,950 | 1,360 / 2,130 | 312 | 271,533 | 28 / 2,007 | 44 / 1,794 | 299 / 2,007 | 192 | 82,966 | 15 / 729 | 23 / 1,622 | 987 / 1,982 |
| 1070 | 5.0 / 64 | 321 | 913,176 | 179 / 2,228 | 178 / 2,089 | 631 / 2,064 | 322 | 268,358 | 30 / 416 | 48 / 1,401 | 330 / 1,843 | 199 | 31,242 | 15 / 148 | 24 / 1,262 | 256 / 1,294 |
| 1080 | 4.9 / 58 | 311 | 970,684 | 176 / 2,359 | 204 / 1,982 | 385 / 1,999 | 331 | 219,420 | 26 / 360 | 40 / 1,868 | 285 / 1,352 | 199 | 12,843 | 16 / 165 | 25 / 999 | 228 / 1,171 |
| 1090 | 4.8 / 58 | 322 | 1,045,520 | 257 / 2,441 | 198 / 1,982 | 395 / 2,040 | 340 | 81,957 | 25 / 197 | 39 / 610 | 270 / 578 | 200 | 14,250 | 14 / 132 | 23 / 207 | 215 / 498 |
| 1100 | 4.7 / 52 | 355 | 1,062,456 | 230 / 2,130 | 171 / 1,966 | 434 / 2,073 | 335 | 90,565 | 25 / 315 | 40 / 362 | 285 / 1,004 | 191 | 40,605 | 14 / 504 | 23 / 1,032 | 247 / 1,491 |
| 1110 | 4.5 / 54 | 404 | 865,248 | 101 / 2,023 | 117 / 1,958 | 293 / 1,974 | 315 | 149,361 | 30 / 795 | 44 / 750 | 434 / 1,974 | 199 | 61,017 | 15 / 537 | 25 / 1,196 | 295 / 1,368 |
| 1120 | 4.5 / 41 | 273 | 649,549 | 168 / 2,408 | 80 / 1,950 | 852 / 2,032 | 353 | 200,830 | 32 / 713 | 50 / 453 | 313 / 1,581 | 198 | 22,018 | 13 / 162 | 23 / 651 | 225 / 786 |
| 1130 | 4.5 / 42 | 337 | 1,155,436 | 115 / 2,228 | 111 / 2,007 | 1,655 / 2,114 | 339 | 111,921 | 26 / 358 | 43 / 291 | 285 / 1,450 | 199 | 45,290 | 14 / 354 | 23 / 1,712 | 220 / 889 |
