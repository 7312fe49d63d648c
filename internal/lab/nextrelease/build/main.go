// Command build writes splicelab-next, for `splicelab bench --next-program`, into the directory that it is given.
package main

import (
	"context"
	"log"
	"os"

	"harborlane.example/spliced/internal/lab/nextrelease"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: build DIRECTORY")
	}
	if _, err := nextrelease.Next.Build(context.Background(), "splicelab", os.Args[1]); err != nil {
		log.Fatal(err)
	}
}
