# Each of the three workers has one slot, so each runs one task of the ring.
# The copy of sleep is an unknown program, whose inspection uses further classes.
tasks:
  source:
    run: echo started; mkdir tree; cp exchange.py /bin/sleep tree; head -c 2000000 /dev/urandom >blob
    inputs: [exchange.py]
    outputs: [tree/, blob]
  first:
    run: python3 tree/exchange.py second & tree/sleep 300
    inputs: [tree/, blob]
    sends_to: [second]
  second:
    run: python3 tree/exchange.py third & tree/sleep 300
    inputs: [tree/, blob]
    sends_to: [third]
  third:
    run: python3 tree/exchange.py first & tree/sleep 300
    inputs: [tree/, blob]
    sends_to: [first]
