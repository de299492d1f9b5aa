// Exits with 0 if the work ends, and with 3 after a timeout of 6 s.
package main

import (
	"os"
	"os/exec"
	"time"
)

func main() {
	result := make(chan error)
	go func() { result <- exec.Command("waits", "work").Run() }()
	select {
	case err := <-result:
		if err != nil {
			panic(err)
		}
	case <-time.After(6 * time.Second):
		os.Exit(3)
	}
}
