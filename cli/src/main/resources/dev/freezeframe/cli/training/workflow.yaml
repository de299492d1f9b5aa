# The two tasks that exchange messages need a whole worker each, so their channels cross the network.
tasks:
  source:
    run: echo started; mkdir tree; cp exchange.py tree; head -c 2000000 /dev/urandom >blob
    inputs: [exchange.py]
    outputs: [tree/, blob]
  left:
    run: python3 tree/exchange.py right; sleep 300
    inputs: [tree/, blob]
    sends_to: [right]
  right:
    run: python3 tree/exchange.py left; sleep 300
    inputs: [tree/, blob]
    sends_to: [left]
