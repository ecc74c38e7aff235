package archive

// Format numbers the format of backups.
const Format = formatVersion
