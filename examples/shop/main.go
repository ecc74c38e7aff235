// Shop is a small web shop on Tidemark. One copy runs in each region, and keeps no state of its own.
package main

import (
	"context"
	"flag"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/quayside/tidemark/client"
)

func main() {
	listen := flag.String("listen", "127.0.0.1:8080", "the address to serve HTTP on")
	nodes := flag.String("nodes", "127.0.0.1:7000", "some nodes of this region, separated by commas")
	sites := flag.String("sites", "", "each region's shop as NAME=URL, separated by spaces, for the page's links")
	stock := flag.Bool("stock", false, "put the first stock on sale, and exit")
	flag.Parse()

	ctx := context.Background()
	region, err := client.Dial(ctx, client.Options{Addresses: strings.Split(*nodes, ","), Timeout: 3 * time.Second})
	if err != nil {
		log.Fatal(err)
	}
	if *stock {
		if err := stockShelves(ctx, region.Session()); err != nil {
			log.Fatal(err)
		}
		return
	}
	go sweepForever(ctx, region)

	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("open at http://%v (process %d)", listener.Addr(), os.Getpid())
	server := http.Server{Handler: routes(region, strings.Fields(*sites)), ReadHeaderTimeout: 5 * time.Second}
	log.Fatal(server.Serve(listener))
}

// sweepForever finishes the orders that any copy of the shop, in any region, has left unfinished.
func sweepForever(ctx context.Context, region *client.Client) {
	for range time.Tick(2 * time.Second) {
		if err := newCheckout(region.Session()).sweep(ctx); err != nil {
			log.Printf("some orders must wait for the next sweep: %q", err)
		}
	}
}
