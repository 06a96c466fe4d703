# A number that a script copied from `params` lost digits (S6)

**Found by** an independent test of 0.4.0. `ctx._source.balance = params.balance` stored 12345678901234567.89 as `1.2345678901234568E16`.

**Cause.** Three steps each rounded to a double: the parser of updates, the codec of JSON components, and the conversion of the params.
The codec also turned `1e400` into the string `Infinity`.

**Fix.** `ExactJson` writes and reads the literal of each number, in messages and in the cluster state. The params of a write are parsed by the converter of its source.
A node class that always serializes its literal was rejected, because `DoubleNode.serialize` is final, and another class would not equal a `DoubleNode`.

**Cost.** A decoded fraction holds its text. It was not measured.

**Test.** `RecordRoundTripTest`, `ScriptTest.keepsTheDigitsOfParams`.
