package command

// Nothing that has been acknowledged may be too large for a later step, which could then never be taken.
// So each of these bounds is derived from the one before it.
const (
	// MaxCollectionBytes is the size past which a hash or Redis stream refuses to grow.
	MaxCollectionBytes = 16 << 20
	// MaxKeptBytes is the same, with its tombstones.
	MaxKeptBytes = MaxCollectionBytes * 5 / 4
	// MaxMergedBytes is what it comes to if four logs, the three regions' and the strong one, each fill it
	// before they hear of the others. The agreed state refuses to merge more, which bounds a publication.
	MaxMergedBytes = 4 * MaxKeptBytes
	// MaxDeltaBytes bounds the cells in one record of a stream: a whole collection, and what a command puts
	// in its place. A write that would need more is refused.
	MaxDeltaBytes = MaxMergedBytes + MaxCommandBytes
	// MaxLoggedBytes bounds one command of a log. The largest are a strong operation, which is a delta and a
	// command, and a stream's batch, which is a chunk and one more record.
	MaxLoggedBytes = MaxDeltaBytes + MaxCommandBytes + wrappingBytes
	// MaxFrameBytes bounds a frame between nodes. The largest are a proposal, which is a chunk and one more
	// command, and a stream's batch. A snapshot's large rows go in pieces.
	MaxFrameBytes = MaxLoggedBytes + wrappingBytes

	// wrappingBytes is room for what travels beside the one large thing: headers, ids, and the small things before it.
	wrappingBytes = 4 << 20
)
