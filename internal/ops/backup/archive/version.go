package archive

const (
	// Format numbers the newest format of backups.
	Format = formatVersion
	// FirstFormat has no deadlines, members or reservations.
	FirstFormat = 1
	// SecondFormat names no released shards.
	SecondFormat = 2
)
