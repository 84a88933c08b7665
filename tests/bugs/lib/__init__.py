"""What the scripts share. Each subject's folder has a link to this package, so a script runs from anywhere."""
