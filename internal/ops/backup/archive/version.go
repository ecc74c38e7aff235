package archive

const (
	// Format numbers the newest format of backups.
	Format = formatVersion
	// SecondFormat names no released shards.
	SecondFormat = 2
)
