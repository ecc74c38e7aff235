package peers

// Format numbers the format of frames between nodes.
const Format = formatVersion
