package archive

const (
	// Format numbers the newest format of backups.
	Format = formatVersion
	// ThirdFormat has no key in parts.
	ThirdFormat = 3
	// SecondFormat names no released shards.
	SecondFormat = 2
)
