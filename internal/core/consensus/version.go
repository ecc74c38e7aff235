package consensus

// Format numbers the format of checkpoints.
const Format = stateFormatVersion
