package token

// Format numbers the format of tokens.
const Format = version
