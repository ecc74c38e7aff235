package transport

// Format numbers the format of connections between nodes.
const Format = version
