# Every ten seconds of the first run on 36 machines

This is the output of `scripts/fleet windows` for [that run](where-the-time-goes-first-run.md#faults). Pairs are p50 / p99 in ms, of causal reads, causal writes and strong requests.
"Network" is the round trip of TCP's handshake within a region. us-1 lost its power at 60 s and started again at 81. It was destroyed at 110, and an empty one started at 154.
us was cut off from 220 to 823. Nineteen in twenty of its shoppers went to the others from 215 to 840.

| s | network | us: thousands a second | failed | read | write | strong | eu: thousands a second | failed | read | write | strong | ap: thousands a second | failed | read | write | strong |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 0 | 6.0 / 45 | 310 | 1,253,503 | 159 / 2,261 | 242 / 2,212 | 1,491 / 2,048 | 334 | 309,976 | 44 / 446 | 63 / 1,999 | 334 / 1,122 | 197 | 63,025 | 37 / 195 | 46 / 1,663 | 283 / 1,049 |
| 10 | 5.3 / 44 | 373 | 1,041,714 | 91 / 2,064 | 138 / 2,114 | 1,729 / 2,212 | 261 | 431,946 | 48 / 1,507 | 68 / 1,860 | 508 / 1,982 | 196 | 64,675 | 21 / 346 | 29 / 350 | 508 / 1,589 |
| 20 | 5.6 / 45 | 428 | 595,962 | 73 / 905 | 99 / 1,688 | 383 / 1,892 | 320 | 430,509 | 55 / 1,458 | 77 / 1,753 | 399 / 2,032 | 200 | 19,621 | 19 / 231 | 26 / 643 | 336 / 1,114 |
| 30 | 4.7 / 44 | 382 | 420,849 | 58 / 987 | 77 / 1,606 | 516 / 1,958 | 262 | 521,089 | 56 / 1,950 | 76 / 1,917 | 1,343 / 2,114 | 199 | 14,317 | 18 / 129 | 25 / 173 | 672 / 1,950 |
| 40 | 4.7 / 38 | 402 | 414,482 | 62 / 537 | 77 / 1,352 | 336 / 1,237 | 270 | 582,849 | 50 / 2,040 | 66 / 2,245 | 226 / 2,015 | 198 | 10,144 | 32 / 142 | 38 / 226 | 330 / 1,737 |
| 50 | 4.4 / 30 | 373 | 585,460 | 79 / 2,023 | 96 / 1,999 | 1,376 / 2,130 | 282 | 574,364 | 41 / 2,245 | 58 / 2,048 | 1,114 / 1,982 | 197 | 8,188 | 26 / 256 | 32 / 782 | 791 / 1,868 |
| 60 | 4.2 / 31 | 226 | 845,414 | 283 / 2,163 | 1,057 / 2,146 | 334 / 1,892 | 347 | 470,362 | 43 / 1,769 | 56 / 1,163 | 403 / 1,966 | 200 | 70,565 | 31 / 983 | 38 / 1,376 | 545 / 1,901 |
| 70 | 4.4 / 30 | 288 | 1,321,167 | 549 / 2,392 | 262 / 2,023 | 261 / 1,810 | 349 | 46,917 | 25 / 112 | 40 / 168 | 227 / 379 | 201 | 8,995 | 30 / 116 | 36 / 160 | 181 / 391 |
| 80 | 4.9 / 33 | 302 | 1,286,547 | 365 / 2,408 | 182 / 2,048 | 258 / 1,679 | 346 | 31,998 | 41 / 161 | 57 / 270 | 281 / 598 | 193 | 2,322 | 22 / 254 | 28 / 467 | 242 / 926 |
| 90 | 4.5 / 38 | 290 | 1,467,936 | 99 / 2,425 | 155 / 2,228 | 381 / 1,974 | 268 | 209,718 | 39 / 2,023 | 54 / 1,942 | 236 / 1,393 | 191 | 104,228 | 38 / 1,057 | 46 / 1,851 | 204 / 1,475 |
| 100 | 4.4 / 39 | 286 | 1,299,700 | 141 / 2,212 | 483 / 2,179 | 285 / 2,277 | 356 | 442,742 | 51 / 1,974 | 72 / 1,794 | 322 / 1,950 | 187 | 123,801 | 36 / 1,237 | 44 / 1,769 | 301 / 1,933 |
| 110 | 4.5 / 32 | 198 | 1,284,627 | 1,032 / 2,753 | 1,368 / 2,310 | 255 / 1,974 | 346 | 69,589 | 28 / 148 | 44 / 173 | 204 / 410 | 202 | 26,150 | 30 / 94 | 39 / 1,057 | 223 / 1,352 |
| 120 | 4.6 / 35 | 251 | 1,838,879 | 1,204 / 2,310 | 602 / 2,130 | 252 / 1,958 | 341 | 75,521 | 30 / 161 | 45 / 182 | 225 / 461 | 201 | 0 | 27 / 142 | 36 / 198 | 244 / 457 |
| 130 | 4.6 / 37 | 169 | 1,875,893 | 1,712 / 2,703 | 1,245 / 2,769 | 257 / 2,687 | 339 | 79,933 | 27 / 199 | 41 / 255 | 222 / 578 | 200 | 5,213 | 27 / 281 | 36 / 383 | 234 / 668 |
| 140 | 4.5 / 41 | 238 | 2,199,876 | 1,360 / 2,458 | 1,352 / 2,195 | 356 / 1,925 | 274 | 318,605 | 46 / 1,982 | 60 / 1,917 | 272 / 1,909 | 191 | 81,810 | 21 / 1,688 | 34 / 1,843 | 301 / 1,925 |
| 150 | 4.8 / 45 | 288 | 2,266,312 | 332 / 2,261 | 207 / 2,146 | 299 / 1,835 | 351 | 286,236 | 44 / 1,606 | 62 / 317 | 249 / 528 | 202 | 1,423 | 18 / 79 | 26 / 109 | 256 / 397 |
| 160 | 4.6 / 42 | 250 | 1,632,859 | 145 / 2,277 | 176 / 2,195 | 1,860 / 2,114 | 301 | 131,480 | 38 / 1,024 | 55 / 1,024 | 227 / 1,425 | 179 | 383 | 26 / 725 | 34 / 1,098 | 246 / 1,352 |
| 170 | 4.2 / 30 | 309 | 1,306,518 | 69 / 2,064 | 87 / 2,064 | 231 / 1,655 | 264 | 535,649 | 57 / 2,179 | 75 / 2,089 | 1,409 / 2,007 | 210 | 82,717 | 33 / 729 | 42 / 1,917 | 905 / 2,007 |
| 180 | 4.3 / 35 | 277 | 1,182,414 | 105 / 2,261 | 139 / 2,195 | 1,606 / 2,114 | 336 | 607,297 | 66 / 1,524 | 87 / 1,851 | 913 / 1,991 | 196 | 30,190 | 32 / 868 | 43 / 1,540 | 782 / 1,950 |
| 190 | 4.9 / 38 | 339 | 1,403,595 | 74 / 2,392 | 108 / 2,163 | 253 / 1,737 | 345 | 98,104 | 37 / 136 | 55 / 184 | 257 / 606 | 202 | 5,878 | 32 / 256 | 45 / 582 | 247 / 717 |
| 200 | 4.4 / 44 | 289 | 1,098,590 | 88 / 2,228 | 121 / 2,048 | 266 / 2,015 | 346 | 58,679 | 28 / 125 | 41 / 170 | 237 / 494 | 201 | 5,866 | 20 / 210 | 32 / 293 | 224 / 512 |
| 210 | 4.5 / 40 | 224 | 1,129,260 | 88 / 2,228 | 111 / 2,261 | 1,614 / 2,490 | 363 | 210,752 | 52 / 1,958 | 65 / 1,130 | 276 / 1,802 | 238 | 9,178 | 31 / 1,024 | 43 / 1,933 | 270 / 1,311 |
| 220 | 3.7 / 36 | 31 | 28,659 | 8 / 2,056 | 14 / 2,007 | 461 / 461 | 443 | 2,147,718 | 120 / 2,015 | 168 / 1,974 | 403 / 1,942 | 357 | 280,883 | 50 / 1,597 | 62 / 1,393 | 387 / 1,925 |
| 230 | 3.8 / 32 | 21 | 12,913 | 12 / 1,991 | 17 / 1,982 | 0 / 0 | 483 | 1,163,030 | 75 / 252 | 96 / 322 | 336 / 569 | 357 | 28,395 | 27 / 103 | 37 / 140 | 313 / 498 |
| 240 | 4.4 / 36 | 23 | 13,074 | 13 / 1,958 | 19 / 1,933 | 0 / 0 | 507 | 1,008,681 | 71 / 465 | 105 / 1,212 | 362 / 1,450 | 351 | 31,683 | 25 / 101 | 35 / 138 | 301 / 516 |
| 250 | 4.6 / 36 | 22 | 8,653 | 7 / 46 | 14 / 57 | 0 / 0 | 514 | 925,359 | 73 / 276 | 96 / 383 | 371 / 786 | 354 | 40,065 | 23 / 148 | 37 / 827 | 324 / 827 |
| 260 | 4.6 / 40 | 21 | 8,848 | 10 / 45 | 16 / 1,036 | 0 / 0 | 520 | 852,310 | 82 / 291 | 123 / 602 | 389 / 782 | 353 | 14,268 | 28 / 457 | 40 / 979 | 305 / 758 |
| 270 | 4.4 / 36 | 22 | 8,581 | 10 / 47 | 17 / 68 | 0 / 0 | 532 | 807,901 | 69 / 272 | 99 / 494 | 369 / 750 | 358 | 1,953 | 23 / 248 | 35 / 375 | 342 / 614 |
| 280 | 4.5 / 37 | 22 | 8,539 | 19 / 1,311 | 27 / 1,036 | 0 / 0 | 531 | 773,200 | 64 / 268 | 88 / 362 | 371 / 856 | 353 | 377 | 26 / 261 | 39 / 375 | 326 / 975 |
| 290 | 4.3 / 35 | 21 | 8,260 | 19 / 62 | 26 / 84 | 0 / 0 | 541 | 660,731 | 63 / 237 | 88 / 438 | 365 / 987 | 365 | 1,408 | 31 / 218 | 50 / 326 | 307 / 573 |
| 300 | 4.7 / 40 | 22 | 8,744 | 15 / 375 | 23 / 1,270 | 0 / 0 | 530 | 779,872 | 64 / 226 | 90 / 293 | 344 / 618 | 356 | 24 | 27 / 184 | 40 / 270 | 293 / 553 |
| 310 | 5.1 / 30 | 21 | 8,509 | 13 / 67 | 22 / 107 | 0 / 0 | 523 | 809,476 | 60 / 204 | 83 / 270 | 332 / 537 | 361 | 1 | 24 / 137 | 39 / 220 | 272 / 453 |
| 320 | 4.7 / 29 | 22 | 8,736 | 9 / 47 | 16 / 80 | 0 / 0 | 532 | 807,828 | 63 / 426 | 90 / 934 | 344 / 1,180 | 354 | 1 | 26 / 137 | 38 / 193 | 268 / 465 |
| 330 | 4.5 / 29 | 21 | 9,074 | 8 / 44 | 14 / 65 | 0 / 0 | 549 | 598,183 | 63 / 205 | 92 / 295 | 377 / 713 | 359 | 9,982 | 27 / 259 | 41 / 385 | 322 / 659 |
| 340 | 4.3 / 31 | 22 | 9,520 | 8 / 29 | 14 / 45 | 0 / 0 | 553 | 602,685 | 58 / 195 | 87 / 262 | 348 / 745 | 356 | 11,977 | 23 / 153 | 36 / 226 | 287 / 545 |
| 350 | 4.0 / 30 | 22 | 9,710 | 8 / 30 | 14 / 47 | 0 / 0 | 559 | 506,289 | 58 / 169 | 86 / 219 | 332 / 578 | 354 | 7,680 | 21 / 128 | 33 / 180 | 268 / 586 |
| 360 | 4.2 / 38 | 21 | 10,227 | 7 / 26 | 12 / 32 | 0 / 0 | 522 | 790,602 | 63 / 216 | 91 / 279 | 377 / 729 | 355 | 11,466 | 28 / 205 | 42 / 303 | 324 / 795 |
| 370 | 4.2 / 33 | 21 | 9,910 | 9 / 36 | 13 / 41 | 0 / 0 | 490 | 1,104,978 | 78 / 244 | 117 / 383 | 397 / 844 | 361 | 5,842 | 24 / 224 | 38 / 305 | 322 / 672 |
| 380 | 4.2 / 34 | 21 | 10,146 | 11 / 37 | 16 / 47 | 0 / 0 | 510 | 984,293 | 73 / 213 | 111 / 305 | 399 / 905 | 358 | 3,679 | 27 / 315 | 42 / 905 | 322 / 1,036 |
| 390 | 4.2 / 36 | 21 | 9,905 | 10 / 42 | 15 / 47 | 0 / 0 | 515 | 894,500 | 72 / 257 | 109 / 410 | 403 / 836 | 356 | 2,660 | 26 / 234 | 38 / 383 | 326 / 754 |
| 400 | 3.8 / 27 | 21 | 9,674 | 11 / 34 | 15 / 39 | 0 / 0 | 538 | 753,281 | 69 / 365 | 107 / 721 | 399 / 1,057 | 358 | 11,994 | 23 / 340 | 38 / 569 | 319 / 762 |
| 410 | 3.8 / 28 | 22 | 9,651 | 10 / 33 | 14 / 43 | 0 / 0 | 533 | 736,257 | 62 / 188 | 90 / 281 | 352 / 586 | 355 | 21,350 | 31 / 157 | 43 / 215 | 289 / 508 |
| 420 | 3.9 / 23 | 21 | 9,832 | 9 / 37 | 13 / 49 | 0 / 0 | 529 | 782,510 | 80 / 246 | 110 / 512 | 369 / 930 | 357 | 28,922 | 24 / 146 | 34 / 232 | 297 / 516 |
| 430 | 4.1 / 30 | 21 | 9,702 | 12 / 60 | 19 / 84 | 0 / 0 | 531 | 811,640 | 80 / 225 | 110 / 293 | 365 / 639 | 356 | 5,790 | 20 / 122 | 30 / 176 | 297 / 553 |
| 440 | 4.0 / 27 | 21 | 9,504 | 11 / 52 | 16 / 82 | 0 / 0 | 548 | 625,926 | 78 / 213 | 110 / 315 | 330 / 610 | 359 | 1,706 | 20 / 132 | 29 / 189 | 276 / 545 |
| 450 | 3.5 / 27 | 21 | 9,363 | 9 / 57 | 13 / 87 | 0 / 0 | 548 | 444,829 | 73 / 395 | 100 / 1,704 | 317 / 836 | 358 | 3,097 | 21 / 143 | 31 / 203 | 261 / 618 |
| 460 | 3.6 / 30 | 21 | 9,556 | 8 / 67 | 13 / 102 | 0 / 0 | 555 | 735,608 | 88 / 250 | 115 / 668 | 330 / 524 | 351 | 8,511 | 21 / 272 | 31 / 416 | 281 / 643 |
| 470 | 4.1 / 39 | 21 | 10,119 | 8 / 76 | 16 / 133 | 0 / 0 | 534 | 730,269 | 100 / 401 | 125 / 872 | 381 / 1,114 | 359 | 28,169 | 33 / 227 | 47 / 420 | 315 / 651 |
| 480 | 4.2 / 41 | 21 | 10,354 | 11 / 90 | 19 / 146 | 0 / 0 | 522 | 803,437 | 106 / 332 | 136 / 481 | 356 / 1,073 | 354 | 20,819 | 26 / 208 | 37 / 520 | 303 / 741 |
| 490 | 4.5 / 51 | 21 | 10,106 | 9 / 164 | 16 / 324 | 0 / 0 | 521 | 889,767 | 93 / 279 | 127 / 385 | 375 / 676 | 354 | 26,201 | 22 / 236 | 32 / 350 | 305 / 709 |
| 500 | 4.0 / 43 | 21 | 10,150 | 8 / 106 | 13 / 182 | 0 / 0 | 527 | 763,397 | 75 / 214 | 108 / 289 | 352 / 627 | 353 | 31,325 | 22 / 150 | 31 / 207 | 297 / 549 |
| 510 | 3.8 / 45 | 21 | 10,252 | 7 / 112 | 11 / 176 | 0 / 0 | 515 | 913,406 | 79 / 293 | 118 / 1,835 | 354 / 913 | 358 | 11,807 | 22 / 111 | 30 / 151 | 291 / 618 |
| 520 | 4.1 / 39 | 22 | 10,201 | 6 / 76 | 11 / 135 | 0 / 0 | 501 | 980,646 | 77 / 283 | 112 / 1,237 | 395 / 1,073 | 350 | 11,120 | 39 / 226 | 52 / 254 | 324 / 627 |
| 530 | 4.9 / 38 | 21 | 10,019 | 8 / 63 | 14 / 103 | 0 / 0 | 475 | 1,164,719 | 102 / 496 | 157 / 1,851 | 483 / 1,491 | 348 | 14,637 | 45 / 305 | 71 / 618 | 418 / 1,139 |
| 540 | 5.6 / 46 | 21 | 9,769 | 10 / 60 | 17 / 105 | 0 / 0 | 469 | 1,251,097 | 122 / 1,004 | 163 / 1,122 | 469 / 1,556 | 357 | 89,095 | 33 / 389 | 55 / 774 | 426 / 1,450 |
| 550 | 4.8 / 40 | 21 | 9,848 | 11 / 52 | 19 / 79 | 0 / 0 | 476 | 1,265,291 | 110 / 436 | 150 / 1,229 | 440 / 1,081 | 355 | 27,830 | 33 / 209 | 48 / 322 | 389 / 1,016 |
| 560 | 3.8 / 42 | 21 | 9,708 | 11 / 69 | 16 / 79 | 0 / 0 | 375 | 1,428,625 | 120 / 2,015 | 160 / 1,876 | 1,044 / 2,064 | 355 | 16,454 | 30 / 179 | 41 / 244 | 1,065 / 1,991 |
| 570 | 3.7 / 33 | 21 | 9,824 | 12 / 57 | 16 / 74 | 0 / 0 | 469 | 1,891,784 | 125 / 1,335 | 186 / 1,917 | 471 / 1,999 | 357 | 10,880 | 27 / 177 | 36 / 216 | 442 / 1,589 |
| 580 | 4.3 / 34 | 21 | 10,130 | 13 / 69 | 19 / 86 | 0 / 0 | 487 | 1,251,877 | 112 / 375 | 157 / 1,401 | 438 / 1,180 | 353 | 7,439 | 22 / 169 | 29 / 256 | 369 / 1,245 |
| 590 | 4.5 / 34 | 21 | 10,243 | 13 / 61 | 18 / 72 | 0 / 0 | 469 | 1,233,138 | 111 / 770 | 161 / 1,671 | 487 / 1,565 | 355 | 21,123 | 22 / 340 | 32 / 639 | 438 / 1,237 |
| 600 | 4.7 / 40 | 21 | 10,332 | 12 / 71 | 17 / 84 | 0 / 0 | 472 | 1,306,198 | 117 / 700 | 183 / 1,368 | 487 / 1,597 | 348 | 80,106 | 23 / 272 | 33 / 352 | 442 / 1,155 |
| 610 | 4.4 / 46 | 21 | 10,114 | 10 / 45 | 14 / 56 | 0 / 0 | 460 | 1,308,769 | 115 / 428 | 160 / 864 | 520 / 1,393 | 345 | 103,175 | 31 / 377 | 44 / 1,004 | 475 / 1,311 |
| 620 | 4.0 / 41 | 21 | 9,886 | 8 / 38 | 12 / 50 | 0 / 0 | 471 | 1,350,008 | 107 / 393 | 155 / 680 | 459 / 1,212 | 356 | 37,942 | 34 / 201 | 47 / 291 | 426 / 1,090 |
| 630 | 4.0 / 33 | 21 | 9,975 | 7 / 30 | 11 / 48 | 0 / 0 | 498 | 1,047,243 | 90 / 438 | 124 / 496 | 426 / 1,040 | 348 | 78,711 | 34 / 197 | 44 / 248 | 369 / 1,016 |
| 640 | 4.8 / 41 | 21 | 9,604 | 7 / 43 | 13 / 69 | 0 / 0 | 471 | 1,262,591 | 96 / 328 | 134 / 1,073 | 498 / 1,368 | 342 | 104,239 | 26 / 362 | 39 / 477 | 473 / 1,286 |
| 650 | 4.3 / 39 | 22 | 9,934 | 8 / 43 | 13 / 54 | 0 / 0 | 454 | 1,362,333 | 112 / 373 | 158 / 647 | 520 / 1,171 | 341 | 67,628 | 27 / 268 | 40 / 408 | 432 / 1,171 |
| 660 | 4.3 / 43 | 22 | 10,145 | 6 / 24 | 10 / 42 | 0 / 0 | 418 | 1,250,342 | 95 / 1,556 | 115 / 1,393 | 569 / 2,023 | 342 | 154,474 | 30 / 418 | 44 / 692 | 541 / 1,966 |
| 670 | 4.8 / 48 | 21 | 9,910 | 6 / 48 | 12 / 89 | 0 / 0 | 458 | 1,857,646 | 100 / 852 | 137 / 631 | 532 / 1,491 | 345 | 117,251 | 28 / 375 | 44 / 852 | 518 / 1,524 |
| 680 | 5.0 / 41 | 21 | 9,935 | 7 / 37 | 13 / 61 | 0 / 0 | 419 | 1,286,954 | 90 / 1,720 | 121 / 1,892 | 594 / 2,015 | 335 | 128,897 | 29 / 342 | 42 / 532 | 578 / 1,991 |
| 690 | 5.5 / 40 | 21 | 10,239 | 7 / 49 | 13 / 77 | 0 / 0 | 458 | 1,856,146 | 139 / 1,294 | 186 / 1,163 | 532 / 1,540 | 350 | 94,242 | 29 / 230 | 44 / 291 | 449 / 1,491 |
| 700 | 5.7 / 46 | 21 | 10,631 | 7 / 84 | 15 / 130 | 0 / 0 | 483 | 1,234,096 | 99 / 338 | 134 / 369 | 463 / 1,012 | 341 | 103,337 | 27 / 301 | 41 / 365 | 422 / 1,020 |
| 710 | 5.3 / 44 | 21 | 10,213 | 6 / 72 | 14 / 122 | 0 / 0 | 470 | 1,214,801 | 93 / 301 | 130 / 651 | 467 / 1,130 | 344 | 123,046 | 27 / 249 | 41 / 340 | 375 / 995 |
| 720 | 4.9 / 46 | 21 | 10,138 | 6 / 87 | 12 / 133 | 0 / 0 | 492 | 1,159,402 | 94 / 291 | 132 / 414 | 440 / 852 | 348 | 112,321 | 25 / 238 | 38 / 508 | 367 / 791 |
| 730 | 4.2 / 38 | 21 | 9,676 | 7 / 67 | 12 / 96 | 0 / 0 | 500 | 1,043,160 | 80 / 245 | 110 / 328 | 412 / 979 | 352 | 66,523 | 25 / 183 | 37 / 251 | 330 / 729 |
| 740 | 4.3 / 41 | 21 | 9,720 | 9 / 77 | 14 / 130 | 0 / 0 | 480 | 1,122,070 | 71 / 1,130 | 93 / 1,548 | 512 / 1,925 | 347 | 64,954 | 36 / 250 | 50 / 410 | 428 / 1,769 |
| 750 | 4.1 / 46 | 21 | 9,600 | 7 / 67 | 12 / 102 | 0 / 0 | 462 | 828,954 | 69 / 1,999 | 99 / 1,606 | 434 / 1,958 | 352 | 67,139 | 27 / 204 | 38 / 258 | 389 / 1,884 |
| 760 | 4.0 / 44 | 21 | 9,796 | 6 / 29 | 10 / 49 | 0 / 0 | 462 | 1,855,145 | 90 / 1,909 | 135 / 2,007 | 496 / 1,851 | 350 | 55,297 | 24 / 225 | 35 / 332 | 475 / 1,819 |
| 770 | 3.3 / 38 | 21 | 10,076 | 5 / 37 | 9 / 64 | 0 / 0 | 506 | 1,026,549 | 73 / 281 | 106 / 360 | 385 / 811 | 355 | 16,683 | 20 / 131 | 29 / 178 | 348 / 631 |
| 780 | 3.5 / 38 | 21 | 10,120 | 5 / 40 | 8 / 62 | 0 / 0 | 428 | 1,444,552 | 74 / 1,868 | 103 / 1,040 | 440 / 1,991 | 360 | 4,666 | 18 / 156 | 26 / 208 | 399 / 1,925 |
| 790 | 3.4 / 32 | 21 | 10,634 | 5 / 26 | 9 / 46 | 0 / 0 | 503 | 1,225,767 | 71 / 1,040 | 101 / 893 | 377 / 1,065 | 349 | 15,306 | 20 / 389 | 28 / 659 | 322 / 872 |
| 800 | 3.6 / 31 | 21 | 10,332 | 7 / 41 | 11 / 65 | 0 / 0 | 504 | 997,179 | 68 / 209 | 97 / 268 | 371 / 594 | 357 | 44,404 | 28 / 206 | 39 / 281 | 301 / 553 |
| 810 | 4.1 / 28 | 21 | 10,266 | 8 / 36 | 13 / 56 | 0 / 0 | 492 | 1,096,419 | 69 / 227 | 100 / 283 | 369 / 590 | 351 | 45,530 | 57 / 358 | 70 / 483 | 322 / 799 |
| 820 | 5.2 / 39 | 21 | 9,511 | 10 / 153 | 19 / 324 | 1,229 / 1,892 | 322 | 1,188,749 | 86 / 2,015 | 120 / 2,130 | 416 / 1,909 | 306 | 182,654 | 88 / 557 | 104 / 946 | 444 / 1,892 |
| 830 | 6.3 / 52 | 19 | 8,500 | 64 / 1,778 | 183 / 1,982 | 1,130 / 1,892 | 237 | 2,292,714 | 446 / 2,441 | 852 / 2,589 | 358 / 2,015 | 316 | 266,053 | 119 / 1,597 | 178 / 2,007 | 340 / 1,892 |
| 840 | 5.5 / 42 | 97 | 649,419 | 1,245 / 2,720 | 1,024 / 2,556 | 692 / 2,023 | 244 | 2,007,053 | 647 / 2,359 | 958 / 2,605 | 358 / 2,064 | 216 | 214,723 | 63 / 2,040 | 73 / 1,843 | 680 / 1,999 |
| 850 | 5.2 / 38 | 125 | 2,251,634 | 1,827 / 2,867 | 2,015 / 2,785 | 791 / 2,359 | 202 | 1,501,627 | 518 / 2,621 | 909 / 2,458 | 371 / 2,130 | 199 | 43,801 | 24 / 243 | 34 / 291 | 1,044 / 1,991 |
| 860 | 6.1 / 40 | 142 | 2,948,287 | 1,843 / 2,834 | 1,958 / 2,933 | 655 / 2,458 | 295 | 1,142,531 | 81 / 2,228 | 133 / 2,343 | 250 / 1,745 | 196 | 18,780 | 14 / 197 | 25 / 225 | 729 / 1,958 |
| 870 | 6.4 / 45 | 234 | 2,235,566 | 1,352 / 2,687 | 1,409 / 2,458 | 420 / 2,007 | 282 | 562,828 | 55 / 2,015 | 74 / 1,966 | 1,098 / 1,982 | 196 | 3,829 | 17 / 557 | 29 / 1,516 | 356 / 1,958 |
| 880 | 6.1 / 46 | 193 | 2,495,937 | 1,065 / 2,671 | 1,114 / 2,589 | 791 / 2,007 | 325 | 549,388 | 56 / 1,253 | 71 / 1,876 | 1,548 / 2,015 | 135 | 165,474 | 26 / 1,999 | 42 / 2,032 | 309 / 1,950 |
| 890 | 5.6 / 56 | 156 | 2,326,645 | 1,729 / 2,671 | 1,802 / 2,720 | 692 / 2,671 | 338 | 152,251 | 31 / 169 | 49 / 223 | 1,409 / 2,015 | 147 | 390,898 | 71 / 2,163 | 78 / 2,015 | 397 / 1,966 |
