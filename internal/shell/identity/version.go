package identity

// Format numbers the format of the data folder and its identity file.
const Format = version
