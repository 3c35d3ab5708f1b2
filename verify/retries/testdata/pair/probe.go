package main

import (
	"context"
	"errors"

	"blindlog/example/keepers"
)

func main() {
	client, err := keepers.Connect()
	if err != nil {
		panic(err)
	}
	client.Close()
	if _, err = client.Put(context.Background(), "k", "v"); !errors.Is(err, context.Canceled) {
		panic(err)
	}
}
