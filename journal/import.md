# Import and export
