package raftlog

// Format numbers the format of stored logs.
const Format = formatVersion
