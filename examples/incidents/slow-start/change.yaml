# Preloading the price table makes a start outlast repair's two-minute grace.
name: preload-prices
services: [orders]
set: {startup_time: 240s}
