# With this many inputs, each worker almost always fetches a blob of which it has no replica.
tasks:
  a: {run: echo a >a, outputs: [a]}
  b: {run: echo b >b, outputs: [b]}
  c: {run: echo c >c, outputs: [c]}
  d: {run: echo d >d, outputs: [d]}
  e: {run: echo e >e, outputs: [e]}
  f: {run: echo f >f, outputs: [f]}
  first: {run: sleep 0.1, inputs: [a, b, c, d, e, f]}
  second: {run: sleep 0.1, inputs: [a, b, c, d, e, f]}
  third: {run: sleep 0.1, inputs: [a, b, c, d, e, f]}
