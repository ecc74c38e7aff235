# What the fixes of version 6 cost

Each bug's page has its own cost. This one has the cost of them all together, against 36e9715b.

## The shop

`tidemark bench --rate 300000 --duration 10s --warm-up 3s` ran on nine nodes and 32 EPYC cores, three times for each commit, alternately. The new code was that of 0ada0ca6.
No run had a failure or a wrong answer.

| | 36e9715b | version 6 |
| --- | --- | --- |
| requests per CPU-second | 17,923; 17,822; 17,975 | 18,043; 17,593; 17,740 |
| causal write p99, ms | 10.5; 8.8; 11.8 | 12.9; 9.7; 7.5 |
| causal read p99, ms | 3.2; 2.6; 3.5 | 4.0; 3.1; 2.3 |
| strong write p99, ms | 129; 126; 129 | 132; 128; 127 |
| seconds for which the cores waited for their host | 34; 14; 55 | 79; 28; 2 |

The tail follows the last row in both, so these runs show no cost. The shop has no transactions and few TTLs. Those have not been timed in this way.
