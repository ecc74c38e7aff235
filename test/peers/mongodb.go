package main

import (
	"context"
	"fmt"
	"math/rand/v2"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"
	"go.mongodb.org/mongo-driver/v2/mongo/readpref"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"
)

// startMongoDB starts three copies, with no delays. Each worker has a session, with the concerns that make it causal.
func startMongoDB(ctx context.Context, s *servers) (store, error) {
	const copies, sessions = 3, 512
	var hosts []string
	for index := range copies {
		hosts = append(hosts, address(index))
		arguments := fmt.Sprintf("--bind_ip 127.0.0.1 --port %d --dbpath . --replSet peers --nounixsocket "+
			"--wiredTigerCacheSizeGB 4 --quiet --slowms 100000", *port+index)
		if _, err := s.start("mongod", arguments); err != nil {
			return nil, err
		}
	}
	if err := s.await(ctx, func(ctx context.Context) error { return initiate(ctx, hosts) }); err != nil {
		return nil, err
	}
	connected, err := mongo.Connect(options.Client().SetHosts(hosts).SetReplicaSet("peers").SetMaxPoolSize(sessions).
		SetReadPreference(readpref.Nearest()).SetReadConcern(readconcern.Majority()).
		SetWriteConcern(writeconcern.Majority()).SetTimeout(requestTimeout))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { connected.Disconnect(ctx) })
	all := newWorkers()
	for range sessions {
		own, err := connected.StartSession()
		if err != nil {
			return nil, err
		}
		all.add(mongoCaller(mongo.NewSessionContext(ctx, own), connected.Database("peers").Collection("keys")))
	}
	return all, s.await(ctx, func(ctx context.Context) error { return connected.Ping(ctx, readpref.Primary()) })
}

func initiate(ctx context.Context, hosts []string) error {
	first, err := mongo.Connect(options.Client().SetHosts(hosts[:1]).SetDirect(true))
	if err != nil {
		return err
	}
	defer first.Disconnect(ctx)
	var members bson.A
	for index, host := range hosts {
		members = append(members, bson.M{"_id": index, "host": host})
	}
	command := bson.M{"replSetInitiate": bson.M{"_id": "peers", "members": members}}
	return first.Database("admin").RunCommand(ctx, command).Err()
}

func mongoCaller(ctx context.Context, keys *mongo.Collection) caller {
	return func(r request) (string, error) {
		if r.write { // n changes, since MongoDB skips a write that changes nothing
			document := bson.M{"v": r.value, "n": rand.Int32()}
			_, err := keys.ReplaceOne(ctx, bson.M{"_id": r.key}, document, options.Replace().SetUpsert(true))
			return "", err
		}
		found, err := keys.FindOne(ctx, bson.M{"_id": r.key}).Raw()
		if err != nil {
			return "", err
		}
		return found.Lookup("v").StringValue(), nil
	}
}
