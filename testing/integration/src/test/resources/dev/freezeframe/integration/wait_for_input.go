// wait_for_input SECONDS prints a line once its timeout is about to run, and succeeds if standard
// input ends within SECONDS.
package main

import (
	"fmt"
	"io"
	"os"
	"time"
)

func main() {
	timeout, _ := time.ParseDuration(os.Args[1] + "s")
	ended := make(chan bool)
	go func() {
		io.ReadAll(os.Stdin)
		ended <- true
	}()
	fmt.Println("ready")
	select {
	case <-ended:
	case <-time.After(timeout):
		os.Exit(1)
	}
}
