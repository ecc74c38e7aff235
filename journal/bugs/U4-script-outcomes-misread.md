# U4: The clients misreported what a script or a transaction had done

**Found by** an independent test of the clients, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| A raw `EVAL` wrote and then failed, and the error said that nothing was applied. | Only `eval` sent its script as a step, which keeps the script's error apart from a node's. | Raw scripts take the same path, and give `SCRIPT`. |
| Go ended in `UNKNOWN` at every repeat of a script whose reply was nested 15 deep. | Its reader stopped at 16, and a script may nest 32. Old releases of hiredis stop at 7. | The reader takes 64. Python tries hiredis on a deep reply as it starts, and does without one that fails. |
| Under the id of an aborted transaction, `atomic` gave an empty success, and Go's `Eval` panicked. | The id's first result was nil, which only a watched transaction expected. | A first result that cannot be this transaction's gives `ERR`. |
| In TypeScript a script's 0 was true. | Integers came as text, so that none was rounded. | Scripts, transactions and raw writes give a number, or a `bigint` if no number is exact. |
| In Python a refused `incr_within` or `reserve` was true. | Any object is. | Both results are false after a refusal. |

**What stays.** TypeScript's `incrWithin` and `reserve` give objects, which JavaScript cannot make false. Giving null for a refusal would make every program that follows the README throw when stock runs out.
An id that an earlier transaction of as many steps has used gives that one's result, as `ONCE` promises.

**Test.** The shared cases `outcomes` and `conditions` in `test/clients`.

**Cost.** A break for TypeScript programs that compare such an integer with text, and for Python programs that test those results for truth.
