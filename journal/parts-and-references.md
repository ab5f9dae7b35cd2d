# Parts and whole-fleet references

## Cones
