package status

// Obstacle is what an erasure waits for, in words that follow "waits for".
type Obstacle string

// The obstacles, in about the order in which they arise.
const (
	Upgrade      Obstacle = "version 5 to be active"
	Repair       Obstacle = "a repair or a move of one of its shards"
	OtherRegions Obstacle = "the other regions"
	Expiry       Obstacle = "expired keys to be reclaimed"
	Tombstones   Obstacle = "deletions to be collected"
	Checkpoint   Obstacle = "a checkpoint"
	StrongCopies Obstacle = "outdated strong copies to be merged"
	Backlogs     Obstacle = "every region to have the latest writes"
	Replies      Obstacle = "ONCE replies to be forgotten, which takes up to 40 minutes"
	Members      Obstacle = "all nine replicas of a shard to have its latest entries"
	Files        Obstacle = "its files to be written again, and any backup that reads them"
)
